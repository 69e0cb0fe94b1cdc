#!/usr/bin/env python3
"""A raids B, and B raids A. A viewer that was stopped meanwhile must play no frame of A twice. --control does not stop the viewers."""
import collections
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, require, run_script, start_cluster
from media_harness import RtmpEncoder, encode_tags, list_frame_ranges, list_frames, mark_frames


def check_replay():
    tags = encode_tags(40, "128x72", 30)
    with start_cluster() as cluster:
        keys = {name: cluster.create_channel(name) for name in "AB"}
        path, publishers = cluster.directory / "show.mp4", []
        viewers = [cluster.start_client("watch", keys["A"][0], *arguments, stdout=subprocess.PIPE) for arguments in (("--output", path), ())]
        viewers[1].start_reader()
        for name in "AB":
            publisher, url = cluster.start_rtmp_publisher(keys[name][1])
            publishers.append(publisher)
            RtmpEncoder(url, mark_frames(tags, name))
        time.sleep(5)
        for viewer in viewers:
            viewer.process.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
        for source, target in ("AB", "BA"):
            result = cluster.run_gust("raid", keys[target][0], "--identity", keys[source][1], "--network", cluster.network)
            require(result.returncode == 0, result.stderr)
            time.sleep(9)
        for viewer in viewers:
            viewer.process.send_signal(signal.SIGCONT)
        time.sleep(9)
        for publisher in publishers:
            publisher.process.send_signal(signal.SIGINT)
        require(all(viewer.wait_for_exit(20) == 0 for viewer in viewers), "a viewer did not exit 0")
        has_bug = False
        for viewer, data in zip(viewers, (path.read_bytes(), bytes(viewers[1].data)), strict=False):
            duplicate_count = sum(count > 1 for count in collections.Counter(list_frames(data)).values())
            print(f"{duplicate_count} duplicate frames, {len(viewer.read_events('flush'))} flushes, {list_frame_ranges(data)}")
            has_bug |= duplicate_count > 0
        return has_bug


run_script(check_replay)
