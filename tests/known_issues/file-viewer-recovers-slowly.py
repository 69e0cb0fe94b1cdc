#!/usr/bin/env python3
"""On a slow link with four or five times its rendition's rate, a file viewer is not live a minute after an outage.

Trigger: file viewers are suspended for 15 s. With --control they are not.
With --rewind they start with `--from -20s` instead. With --fast-link the links have 40 Mbit/s, which passes.
"""
import signal
import sys
import time

from client_harness import IS_CONTROL, run_script, start_cluster, wait_until
from link_harness import Link, enter_network_namespace
from video_harness import start_show

VIEWERS = [("180p", 1200), ("180p", 1200), ("audio", 500), ("audio", 500)]  # rendition, link kbit/s
SUSPENSION_S, RECOVERY_S = 15, 60


def check_backfill():
    enter_network_namespace()
    with start_cluster() as cluster:
        is_rewind = "--rewind" in sys.argv
        channel, _ = start_show(cluster, 25 if is_rewind else 8)
        links = [Link(cluster, 40_000 if "--fast-link" in sys.argv else rate_kbit, 1000, queue_ms=100) for _, rate_kbit in VIEWERS]
        viewers = [cluster.start_client("watch", channel, "--rendition", rendition, "--output", cluster.directory / f"{link.name}.mp4",
                                        *["--from", "-20s"] * is_rewind, prefix=link.prefix) for (rendition, _), link in zip(VIEWERS, links, strict=False)]
        if not is_rewind:
            wait_until(lambda: all(viewer.get_state() == "live" for viewer in viewers), 20, "state live")
            for delay_s, signal_number in ((8, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP), (SUSPENSION_S, signal.SIGCONT)):
                time.sleep(delay_s)
                for viewer in viewers:
                    viewer.process.send_signal(signal_number)
        time.sleep(RECOVERY_S)
        failure_count = 0
        for (rendition, _), link, viewer in zip(VIEWERS, links, viewers, strict=False):
            gaps = [(gap["last_sequence"] - gap["first_sequence"] + 1, gap["reason"]) for gap in viewer.read_events("gap")]
            played_bytes = sum(event["length"] for event in viewer.read_events("play"))
            print(f"{rendition}: {viewer.get_state()}, played {played_bytes} of {link.get_byte_counts()[0]} received bytes, gaps in segments {gaps}")
            failure_count += bool(gaps) or viewer.get_state() != "live"
        print(f"{failure_count} of {len(viewers)} file viewers skipped saved segments or are not live after {RECOVERY_S} s")
        return failure_count > 0


run_script(check_backfill)
