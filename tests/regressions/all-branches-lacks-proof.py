#!/usr/bin/env python3
"""A recording of `gust fetch --all-branches` lacks a conflict proof that the same fetch found later.

One exported key signs two chains: an encoder is killed during an outage, a second one takes over, and the first then
returns and uploads its spool. The fetch covers both chains through a proxy that limits it to 500 kB/s, and the key
equivocates while the second chain downloads. The proxy then closes its connections, and the fetch learns of the proof
when it reconnects.
With --control the key equivocates before the fetch starts. Takes about 80 s.
"""
import contextlib
import socket
import subprocess
import threading
import time

from network_harness import (
    GUST,
    GUST_LAB,
    IS_CONTROL,
    create_network,
    list_domains,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

PROXY_BYTES_PER_S = 500_000


def copy_bytes(source, destination):
    with contextlib.suppress(OSError), source, destination:
        while chunk := source.recv(10_000):
            destination.sendall(chunk)
            time.sleep(len(chunk) / PROXY_BYTES_PER_S)


def start_proxy(relay, connections):
    """Returns the address of a rate-limited TCP proxy to `relay`, which appends its client sockets to `connections`."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        for _ in range(100):
            client, server = listener.accept()[0], socket.create_connection(relay.reservations[0].getsockname())
            connections.append(client)
            for pair in ((client, server), (server, client)):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    host, port = listener.getsockname()
    return f"{host}:{port}"


def run_evidence_scenario():
    with create_network(list_domains(6, 3)) as network:
        network.start_network()
        key_path, output_directory = network.delegate_key("encoder.key"), network.directory / "branches"
        first = network.start_publisher(60, 50_000, "--session-key", key_path, environment=network.create_home("first"))
        wait_until(lambda: len(first.list_saved()) >= 3, 30, "three saved segments")
        for relay in network.relays:
            relay.stop_process()
        time.sleep(3)
        first.process.kill()
        network.start_network()
        second = network.start_publisher(20, 500_000, "--session-key", key_path, environment=network.create_home("second"))
        second.wait_for_exit(60)
        returned = network.start_publisher(90, 50_000, "--session-key", key_path, environment=network.create_home("first"))
        wait_until(lambda: len(returned.list_saved()) >= 6, 30, "the spool is saved")
        home = max(network.relays, key=lambda relay: relay.get_metric("stored_segments"))
        connections = []

        def sign_conflict():
            network.run_process(GUST_LAB, "equivocate", "--network", network.network_path, "--session-key", key_path)

        if IS_CONTROL:
            sign_conflict()
        fetch = network.spawn_process(GUST, "fetch", network.channel, "--network", network.network_path, "--all-branches", "--output", output_directory,
                                      "--from", first.list_saved()[0], "--to", second.list_saved()[-1], "--only-relay", start_proxy(home, connections),
                                      stderr=subprocess.PIPE, text=True)
        if not IS_CONTROL:
            time.sleep(12)
            sign_conflict()
            time.sleep(1)
            for connection in list(connections):
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
        message = fetch.communicate(timeout=90)[1].replace(f"{network.directory}/", "")
        log_message(f"the fetch exits {fetch.returncode}: {message}")
        require_condition("conflict proof" in message, "the fetch did not learn of the conflict proof")
        recordings = sorted(output_directory.glob("*.gust"))
        require_condition(len(recordings) >= 2, f"expected at least two recordings, found {len(recordings)}")
        accepted_count = 0
        for recording in recordings:
            offline = network.run_gust("verify", recording, "--channel", network.channel, exit_code=None)
            online = network.run_gust("verify", recording, "--channel", network.channel, "--network", network.network_path, exit_code=None)
            log_message(f"{recording.name}: verify exits {offline.returncode}, and {online.returncode} with --network: {offline.stderr[:150]!r}")
            accepted_count += offline.returncode == 0 and online.returncode == 3
        return accepted_count > 0, f"recordings that verify only because they lack the proof: {accepted_count} of {len(recordings)}"


run_scenario(run_evidence_scenario)
