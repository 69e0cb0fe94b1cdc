#!/usr/bin/env python3
"""While one relay is down, a default fetch waits for two others that have restarted with their disks intact.

It must not wait for relays that restart with a restored copy either, since the others are a read quorum. Takes about 30 s.
"""
import shutil
import signal
import time

from network_harness import create_network, list_domains, log_message, run_scenario


def run_restarts() -> tuple[bool, str]:
    with create_network(list_domains(8, 8), bootstrap_count=8) as network:
        network.start_network()
        publisher = network.start_publisher(16, 20_000)
        publisher.wait_for_exit(60)
        network.relays[0].stop_process()
        restarted, failure_count = network.relays[1:3], 0
        for signal_number, is_restored in ((signal.SIGTERM, False), (signal.SIGKILL, False), (signal.SIGTERM, True)):
            time.sleep(2)
            for relay in restarted:
                relay.stop_process(signal_number)
                if is_restored:
                    backup_directory = shutil.copytree(relay.data_directory, relay.directory / "backup")
                    relay.erase_disk()
                    backup_directory.rename(relay.data_directory)
            network.start_relays(restarted)
            result = network.fetch_payload("--from", "-10m")
            log_message(f"{signal_number.name}, restored {is_restored}: {result}")
            failure_count += (result.exit_code, result.payload) != (0, publisher.payload) or result.duration_s > 8
        return failure_count > 0, f"{failure_count} of 3 fetches failed, or waited"


run_scenario(run_restarts)
