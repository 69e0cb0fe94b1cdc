#!/usr/bin/env python3
"""Input above the uplink's rate must be held back, and not be uploaded many times over.

Trigger: `gust publish --input` of a 3 MB file on a 1 Mbit/s uplink, where one copy takes 25 s.
With --control the uplink carries 20 Mbit/s.
"""
import os
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, run_script, start_cluster
from link_harness import Link, enter_network_namespace

INPUT_BYTES, TIMEOUT_S, MAX_COPY_COUNT = 3_000_000, 120, 2


def check_upload():
    enter_network_namespace()
    with start_cluster() as cluster:
        _, identity = cluster.create_channel()
        input_path = cluster.directory / "input.bin"
        input_path.write_bytes(os.urandom(INPUT_BYTES))
        link, start = Link(cluster, 20_000, 20_000 if IS_CONTROL else 1000, queue_ms=100), time.monotonic()
        publisher = cluster.start_client("publish", "--identity", identity, "--input", input_path, prefix=link.prefix)
        exit_code = publisher.wait_for_exit(TIMEOUT_S)
        copy_count = link.get_byte_counts()[1] / INPUT_BYTES
        saved = {event["sequence"] for event in publisher.read_events("saved")}
        saved_bytes = sum(event["length"] for event in publisher.read_events("published") if event["sequence"] in saved)
        print(f"after {time.monotonic() - start:.0f} s: exit code {exit_code}, {copy_count:.1f} copies uploaded, {saved_bytes / INPUT_BYTES:.0%} of the input saved")
        return exit_code != 0 or copy_count > MAX_COPY_COUNT


run_script(check_upload)
