#!/usr/bin/env python3
"""With the default `--rendition auto`, `gust watch --hls` must play on a link that does not carry all renditions together.

The link has 3 Mbit/s, and 180p needs 0.31 Mbit/s. With --control the viewer passes `--rendition 180p`.
"""
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, require, run_script, start_cluster
from link_harness import Link, enter_network_namespace
from video_harness import start_show

MEASUREMENT_S = 40


def check_gateway():
    enter_network_namespace()
    with start_cluster() as cluster:
        channel, _ = start_show(cluster, 8)
        link = Link(cluster, 3000, 1000, queue_ms=100)
        viewer = cluster.start_client("watch", channel, "--hls", f"{link.client_address}:22080", "--rendition", "180p" if IS_CONTROL else "auto", prefix=link.prefix)
        time.sleep(5)
        live_s = 0
        for _ in range(MEASUREMENT_S):
            time.sleep(1)
            live_s += viewer.get_state() == "live"
        require(viewer.process.poll() is None, viewer.read_log())
        print(f"live for {live_s} of {MEASUREMENT_S} s, {len(viewer.read_events('play'))} parts played, {len(viewer.read_events('gap'))} gaps")
        return live_s < 0.9 * MEASUREMENT_S


run_script(check_gateway)
