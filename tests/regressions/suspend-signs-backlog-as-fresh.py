#!/usr/bin/env python3
"""Input that waited in a pipe through a suspend must be signed with its age, of which the publisher warns."""
import signal
import subprocess
import time
from pathlib import Path

from network_harness import create_network, list_domains, run_scenario, wait_until

SUSPEND_DURATION_S = 10


def check_input_age() -> tuple[bool, str]:
    with create_network(list_domains(3, 3)) as network:
        library_path, suspend_path = network.directory / "suspend_clock.so", network.directory / "suspend"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("suspend_clock.c")], check=True)
        network.start_network()
        environment = {"LD_PRELOAD": str(library_path), "SUSPEND_FILE": str(suspend_path)}
        publisher = network.start_publisher(600, 50_000, environment=environment)
        wait_until(lambda: len(publisher.list_saved()) >= 3, 60, "three segments are saved")
        publisher.process.send_signal(signal.SIGSTOP)
        time.sleep(SUSPEND_DURATION_S + 0.2)
        suspend_path.write_bytes(bytes(SUSPEND_DURATION_S))
        resumed_at_s = time.time()
        publisher.process.send_signal(signal.SIGCONT)
        wait_until(lambda: publisher.list_saved()[-1] > resumed_at_s + 3, 60, "a later segment is saved")
        has_warned = "s old, so viewers" in publisher.log_path.read_text()
        return not has_warned, f"the publisher warned of the input's age: {has_warned}"


run_scenario(check_input_age)
