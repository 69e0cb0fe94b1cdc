#!/usr/bin/env python3
"""With the default `--rendition auto`, a pipe keeps stalling on a steady link that carries a lower rendition easily.

The links have 800 to 1000 kbit/s, and 180p needs 310 kbit/s. With --control the viewers pass `--rendition 180p`.
"""
import subprocess
import time

from client_harness import IS_CONTROL, run_script, start_cluster
from link_harness import Link, enter_network_namespace
from video_harness import start_show

LINK_RATES_KBIT, MEASUREMENT_S = [800, 800, 900, 1000], 60


def check_adaptation():
    enter_network_namespace()
    with start_cluster() as cluster:
        channel, _ = start_show(cluster, 8)
        links = [Link(cluster, rate_kbit, 1000, queue_ms=100) for rate_kbit in LINK_RATES_KBIT]
        viewers = [cluster.start_client("watch", channel, "--rendition", "180p" if IS_CONTROL else "auto", "--output", "-",
                                        stdout=subprocess.PIPE, prefix=link.prefix) for link in links]
        for viewer in viewers:
            viewer.start_reader()
        time.sleep(5)
        deadline, samples = time.monotonic() + MEASUREMENT_S, []
        while time.monotonic() < deadline:
            samples.append([viewer.get_state() == "live" for viewer in viewers])
            time.sleep(0.5)
        live_percents = [100 * sum(column) // len(column) for column in zip(*samples)]
        for rate_kbit, link, viewer in zip(LINK_RATES_KBIT, links, viewers):
            plays = viewer.read_events("play")
            print(f"{rate_kbit} kbit/s: {len(viewer.read_events('gap'))} gaps, renditions {set(play['rendition'] for play in plays)}, "
                  f"played {sum(play['length'] for play in plays)} of {link.get_byte_counts()[0]} received bytes")
        print(f"percent live, by viewer: {live_percents}")
        return min(live_percents) < 95


run_script(check_adaptation)
