#!/usr/bin/env python3
"""`gust watch --hls --output FILE` fetches what an outage missed. What leaves the playlist before the player requests it must be a gap.

Trigger: the viewer is stopped for 25 s. --control omits that.
"""
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, require, run_script, start_cluster
from media_harness import HlsPlayer, RtmpEncoder, encode_tags, list_frame_ranges, mark_frames


def check_frames():
    tags = mark_frames(encode_tags(36, "128x72", 30))
    with start_cluster() as cluster:
        channel, identity = cluster.create_channel()
        viewer = cluster.start_client("watch", channel, "--hls", "--output", cluster.directory / "show.mp4")
        player = HlsPlayer(viewer, interval_s=0.5)
        publisher, url = cluster.start_rtmp_publisher(identity)
        encoder = RtmpEncoder(url, tags)
        time.sleep(6)
        if not IS_CONTROL:
            viewer.process.send_signal(signal.SIGSTOP)
            time.sleep(25)
            viewer.process.send_signal(signal.SIGCONT)
        encoder.join()
        publisher.process.send_signal(signal.SIGINT)
        require(publisher.wait_for_exit(30) == 0, "the publisher did not save everything")
        player.join(40)
        ranges = list_frame_ranges(bytes(viewer.data))
        print(f"frames {ranges}, {len(viewer.read_events('gap'))} gaps")
        return ranges != [["A0", 0, 1079]] and not viewer.read_events("gap")


run_script(check_frames)
