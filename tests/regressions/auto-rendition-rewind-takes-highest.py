#!/usr/bin/env python3
"""`gust watch --from ... | player` with the default `--rendition auto` must take a rendition that fits the link.

The link has 3 Mbit/s, the highest rendition 6 Mbit/s and 180p 0.31 Mbit/s. With --control the viewer passes `--rendition 180p`.
"""
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, run_script, start_cluster
from link_harness import Link, enter_network_namespace
from video_harness import start_show

MEASUREMENT_S = 90


def check_rewind():
    enter_network_namespace()
    with start_cluster() as cluster:
        channel, _ = start_show(cluster, 20)
        link = Link(cluster, 3000, 1000, queue_ms=100)
        viewer = cluster.start_client("watch", channel, "--from", "-15s", "--rendition", "180p" if IS_CONTROL else "auto", "--output", "-",
                                      stdout=subprocess.PIPE, prefix=link.prefix)
        viewer.start_reader()
        time.sleep(MEASUREMENT_S)
        plays = viewer.read_events("play")
        played_s = len({play["sequence"] for play in plays})
        print(f"{played_s} s of video in {MEASUREMENT_S} s, parts by rendition {dict(Counter(play['rendition'] for play in plays))}")
        return played_s < 0.8 * MEASUREMENT_S


run_script(check_rewind)
