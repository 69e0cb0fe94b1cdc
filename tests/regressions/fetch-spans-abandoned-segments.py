#!/usr/bin/env python3
"""A fetch exits 1 if its range spans segments that a full spool dropped.

Every relay's disk is full for 20 s. With --restart the publisher is killed before they have space again. Takes about 70 s.
"""
import signal
import sys
import time

from network_harness import (
    Network,
    create_network,
    list_domains,
    log_message,
    run_scenario,
    wait_until,
)


def set_disk_limit(network: Network, disk_mb: int) -> None:
    for relay in network.relays:
        relay.set_option("disk_mb", disk_mb)
        relay.process.send_signal(signal.SIGHUP)


def run_full_disks() -> tuple[bool, str]:
    with create_network(list_domains(6, 3)) as network:
        network.start_network()
        publisher = last = network.start_publisher(45, 2_000_000, "--spool-mib", 16)
        wait_until(lambda: len(publisher.list_saved()) >= 4, 30, "four saved segments")
        set_disk_limit(network, 1)
        wait_until(lambda: len(publisher.read_events("abandoned")) >= 8, 40, "eight abandoned segments")
        if "--restart" in sys.argv:
            publisher.process.kill()
            time.sleep(5)
        set_disk_limit(network, 1000)
        if "--restart" in sys.argv:
            last = network.start_publisher(3, 10_000, "--spool-mib", 16)
        last.process.wait(120)
        abandoned = {event["sequence"] for event in publisher.read_events("abandoned")}
        parts = publisher.read_events("published")
        first_sequence, last_sequence = parts[0]["sequence"], parts[-1]["sequence"] - 1
        result = network.fetch_payload("--from", first_sequence, "--to", last_sequence)
        log_message(f"sequences {min(abandoned)} to {max(abandoned)} were abandoned; {result}")
        offset = missing_count = 0
        for part in parts:
            if part["sequence"] not in abandoned and part["sequence"] <= last_sequence:
                missing_count += publisher.payload[offset:offset + part["length"]] not in result.payload
            offset += part["length"]
        return missing_count > 0 or "are not stored" not in result.message, f"the output lacks {missing_count} saved parts"


run_scenario(run_full_disks)
