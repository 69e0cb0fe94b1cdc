#!/usr/bin/env python3
"""Replacing the authority key lifts the denials of a channel and a relay that the ledger lacks, as it does those of 0.4.0.

With --control the ledger has them. Takes about 25 s.
"""
import shutil
import time

from network_harness import (
    IS_CONTROL,
    create_network,
    list_domains,
    require_condition,
    run_scenario,
    wait_until,
)


def run_replacement() -> tuple[bool, str]:
    with create_network(list_domains(6, 3)) as network:
        def run_authority(*arguments: object) -> None:
            network.run_gust("network", *arguments, "--authority", network.authority_path)

        network.start_network()
        denied, new_directory, reissued = network.relays[5], network.directory / "new", network.directory / "reissued"
        ledger = () if IS_CONTROL else ("--ledger", network.directory / "lost.ledger")
        for subject in (network.channel, denied.id):
            run_authority("deny", subject, "--network", network.network_path, *ledger)
        wait_until(lambda: not denied.is_ready(), 20, "the relay is denied")
        replace = ("network", "init", "--replace", network.network_path, "--directory", new_directory)
        result = network.run_gust(*replace, exit_code=None)
        if result.returncode != 0:
            require_condition("--unlisted" in result.stderr, result.stderr)
            network.run_gust(*replace, "--unlisted", "keep")
        network.authority_path = new_directory / "authority.key"
        run_authority("reissue", "--output", reissued)
        for path in {network.network_path, *network.directory.glob("relay-*/network.toml")}:
            shutil.copy(new_directory / "network.toml", path)
        for relay in network.relays:
            relay.stop_process()
        members = [relay for relay in network.relays if (reissued / f"{relay.id}.toml").exists()]
        for relay in members:
            shutil.copy(reissued / f"{relay.id}.toml", relay.directory / "certificate.toml")
            relay.start_process()
        wait_until(lambda: all(relay.is_ready() for relay in network.relays[:5]), 60, "the relays have the new authority")
        network.run_gust("network", "submit", reissued / "records.toml", "--network", network.network_path, exit_code=None)
        publisher = network.start_publisher(2, 20_000)
        network.identity_path = network.directory / "other.key"
        network.run_gust("key", "generate", "--output", network.identity_path)
        network.start_publisher(2, 20_000).wait_for_exit(60)
        time.sleep(7)
        lifted_count = bool(publisher.list_saved()) + denied.is_ready()
        return lifted_count > 0, f"{lifted_count} of 2 denials were lifted"


run_scenario(run_replacement)
