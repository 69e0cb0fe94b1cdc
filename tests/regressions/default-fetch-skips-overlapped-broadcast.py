#!/usr/bin/env python3
"""The default `gust fetch` returns the previous show if a revoked thief's broadcast overlaps and outlasts the last one.

The thief is cut off during the show, and uploads its branch afterwards.
Until the streamer vouches for its branch, the default and the exact range must both exit 3. Afterwards both must return the
exact show. With --control the streamer's broadcast outlasts the thief's. Takes about 70 s.
"""
import sys
from pathlib import Path

from network_harness import (
    GUST,
    IS_CONTROL,
    create_network,
    list_domains,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from link_harness import Link, enter_network_namespace, run_command


def run_overlap() -> tuple[bool, str]:
    enter_network_namespace()
    with create_network(list_domains(6, 3)) as network:
        network.start_network()
        network.start_publisher(3, 20_000).wait_for_exit(60)
        leaked_key, own_key = network.delegate_key("leaked.key"), network.delegate_key("own.key")
        state_directory = network.directory / "state"
        # An encoder that finds a takeover releases nothing, so each has relays that the other never reaches.
        thief_side, own_side = network.relays[:3], network.relays[3:]
        for relay in own_side:
            relay.stop_process()
        link, network.binary = Link(network, 20_000, 20_000), network.directory / "remote-gust"
        network.binary.write_text(f'#!/bin/sh\nexec {" ".join(link.prefix)} {GUST} "$@"\n')
        network.binary.chmod(0o755)
        thief = network.start_publisher(40, 20_000, "--session-key", leaked_key, environment=network.create_home("thief"))
        network.binary = GUST
        wait_until(thief.list_saved, 30, "the thief saves a segment")
        run_command("tc qdisc replace dev uplink root pfifo limit 0", link.prefix)
        for relay in thief_side:
            relay.stop_process()
        network.start_relays(own_side)
        publisher = network.start_publisher(45 if IS_CONTROL else 12, 20_000, "--session-key", own_key, "--state-directory", state_directory)
        # Three of six relays save a show, but do not spread it.
        publisher.wait_for_exit(90, exit_code=4)
        for relay in own_side:
            relay.stop_process()
        network.start_relays(thief_side)
        link.set_rates(20_000, 20_000)
        thief.wait_for_exit(90, exit_code=4)
        network.start_relays(own_side)
        status = ("status", network.channel, "--network", network.network_path)
        wait_until(lambda: "state: compromised" in network.run_gust(*status, exit_code=None).stdout, 60, "the encoders fork the channel")
        saved = publisher.list_saved()
        require_condition((thief.list_saved()[-1] < saved[-1]) == IS_CONTROL, "the wrong broadcast ended last")
        network.revoke_keys("--session-key", leaked_key)
        failure_count = 0
        for is_vouched in (False, True):
            if is_vouched:
                network.run_gust("key", "vouch", "--identity", network.identity_path, "--network", network.network_path, "--state-directory", state_directory)
            for arguments in ((), ("--from", saved[0], "--to", saved[-1])):
                result = network.fetch_payload(*arguments)
                log_message(f"vouched {is_vouched}, range {arguments}: {result}")
                failure_count += (result.exit_code, result.payload) != ((0, publisher.payload) if is_vouched else (3, b""))
        return failure_count > 0, f"{failure_count} of 4 fetches are wrong"


run_scenario(run_overlap)
