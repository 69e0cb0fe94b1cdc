#!/usr/bin/env python3
"""A show that is saved in a partition is called registered although a fetch misses it, or is not found afterwards.

Of 36 relays, three that got neither a copy nor a shard of the first show keep running during the second. They are then
paused, and the others resumed. With --control three homes keep running instead. Takes about 60 s.
"""
import signal
import time

from network_harness import (
    IS_CONTROL,
    Relay,
    create_network,
    list_domains,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def signal_relays(relays: list[Relay], signal_number: int) -> None:
    for relay in relays:
        relay.process.send_signal(signal_number)


def run_partition() -> tuple[bool, str]:
    with create_network(list_domains(36, 36), bootstrap_count=36) as network:
        network.start_network()
        first = network.start_publisher(3, 20_000)
        first.wait_for_exit(60)
        homes = [relay for relay in network.relays if relay.get_metric("stored_segments")]
        unused = [relay for relay in network.relays if relay not in homes and not relay.get_metric("stored_shards")]
        minority = (homes if IS_CONTROL else unused)[:3]
        require_condition(len(minority) == 3, "expected three relays beyond the shard holders")
        majority = [relay for relay in network.relays if relay not in minority]
        signal_relays(majority, signal.SIGSTOP)
        second = network.start_publisher(15, 20_000)
        # The time until it finds the three running relays among 36 is random.
        wait_until(second.list_saved, 120, "the second show is saved")
        time.sleep(20)
        saved = second.list_saved()
        second.process.send_signal(signal.SIGSTOP)
        signal_relays(minority, signal.SIGSTOP)
        signal_relays(majority, signal.SIGCONT)
        time.sleep(5)
        result = network.fetch_payload()
        log_message(f"{len(saved)} segments are saved; the default fetch beyond the partition: {result}")
        if second.read_events("registered") or "not registered" not in second.log_path.read_text():
            return True, "the publisher did not say that its show is not registered"
        if result.exit_code == 0 and result.payload != first.payload:
            return True, "the fetch exits 0 with something other than the registered show"
        signal_relays(minority, signal.SIGCONT)
        second.process.send_signal(signal.SIGCONT)
        second.wait_for_exit(120)
        result = network.fetch_payload()
        return (result.exit_code, result.payload) != (0, second.payload), f"after the partition: {result}"


run_scenario(run_partition)
