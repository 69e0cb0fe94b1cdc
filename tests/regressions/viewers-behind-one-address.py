#!/usr/bin/env python3
"""A hundred viewers behind one address, which is not loopback, must all play the whole broadcast.

A relay divides its shared limits by source address, and loopback is exempt.
"""
import socket

from network_harness import create_network, list_domains, require_condition, run_scenario, wait_until

VIEWER_COUNT = 100
SOURCE_ADDRESS = "192.0.2.1"


def set_source_address(network):
    """Gives every further connection to 127.0.0.1 the source SOURCE_ADDRESS."""
    require_condition(not network.run_process("ip", "route").stdout, "the script needs its own network namespace")
    network.run_process("ip", "address", "add", SOURCE_ADDRESS, "dev", "lo")
    network.run_process("sysctl", "net.ipv4.conf.lo.route_localnet=1")
    network.run_process("ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "src", SOURCE_ADDRESS, "table", "local")
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        require_condition(server.accept()[1][0] == SOURCE_ADDRESS, f"connections come from {SOURCE_ADDRESS}")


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
                             for viewer, path in zip(viewers, output_paths))
        return complete_count < VIEWER_COUNT, f"{complete_count} of {VIEWER_COUNT} viewers were live and wrote the whole broadcast"


run_scenario(check_viewers)
