#!/usr/bin/env python3
"""`gust relay doctor` fails with "storage is full" if holes, which 0.5.0 left in its files, exceed the quota.

With --control the file has no hole. Takes about 10 s.
"""
import os

from network_harness import (
    IS_CONTROL,
    create_network,
    list_domains,
    require_condition,
    run_scenario,
)


def run_doctor() -> tuple[bool, str]:
    with create_network(list_domains(3, 3)) as network:
        relay = network.relays[0]
        relay.set_option("disk_mb", 40)
        network.start_network()
        network.start_publisher(1, 20_000).wait_for_exit(60)
        relay.stop_process()
        if not IS_CONTROL:
            os.truncate(next(relay.data_directory.glob("segments/*.segments")), 50_000_000)
        network.start_relays([relay])
        output = network.run_gust("relay", "doctor", "--config", relay.config_path, exit_code=None).stdout
        lines = [line for line in output.splitlines() if " disk " in line]
        require_condition(lines, f"the doctor did not check the disk: {output}")
        return lines[0].startswith("FAILED"), lines[0]


run_scenario(run_doctor)
