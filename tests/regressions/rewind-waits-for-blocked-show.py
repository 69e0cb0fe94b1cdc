#!/usr/bin/env python3
"""A rewind must declare a gap for a show whose holders all block the channel, and then play the next one.

With --control one holder does not block it. Takes about 35 s.
"""
import contextlib
import signal
import subprocess
import time

from network_harness import IS_CONTROL, create_network, list_domains, run_scenario


def run_rewind() -> tuple[bool, str]:
    with create_network(list_domains(10, 5), bootstrap_count=10) as network:
        network.start_network()
        for relay in network.find_homes()[IS_CONTROL:]:
            # It would otherwise hand the show to other relays, which would serve it.
            relay.set_option("withhold_blocked", "true")
            relay.set_option("block", f'["{network.channel}"]')
            relay.process.send_signal(signal.SIGHUP)
        time.sleep(3)
        publisher = network.start_publisher(3, 20_000)
        publisher.wait_for_exit(90)
        output_path = network.directory / "output"
        viewer = network.start_client("watch", network.channel, "--from", "-10m", "--output", output_path)
        with contextlib.suppress(subprocess.TimeoutExpired):
            viewer.process.wait(20)
        output = output_path.read_bytes()
        gaps = viewer.read_events("gap")
        has_gap = any(gap["reason"] == "unavailable" for gap in gaps)
        is_correct = output.endswith(publisher.payload) and has_gap != IS_CONTROL
        return not is_correct, f"the rewind wrote {len(output)} bytes within 20 s, with the gaps {gaps}"


run_scenario(run_rewind)
