#!/usr/bin/env python3
"""A hundred viewers behind one address, which is not loopback, must all play the whole broadcast.

A relay divides its shared limits by source address, and loopback is exempt.
"""
from address_harness import set_source_address
from network_harness import create_network, list_domains, run_scenario, wait_until

VIEWER_COUNT = 100


def check_viewers():
    with create_network(list_domains(5, 5)) as network:
        network.start_network()
        set_source_address(network)
        output_paths = [network.directory / f"output-{index}" for index in range(VIEWER_COUNT)]
        viewers = [network.start_client("watch", network.channel, "--output", path, environment=network.create_home(path.name))
                   for path in output_paths]
        wait_until(lambda: all(viewer.read_events("stall") for viewer in viewers), 120, "every viewer waits for the broadcast")
        publisher = network.start_publisher(15, 10_000)
        publisher.wait_for_exit(120)
        complete_count = sum(viewer.process.wait(120) == 0 and path.read_bytes() == publisher.payload
                             and any(event["state"] == "live" for event in viewer.read_events("state"))
                             for viewer, path in zip(viewers, output_paths, strict=False))
        return complete_count < VIEWER_COUNT, f"{complete_count} of {VIEWER_COUNT} viewers were live and wrote the whole broadcast"


run_scenario(check_viewers)
