#!/usr/bin/env python3
"""With a random 12 of 60 relays killed or paused, the default fetch of an ended show fails or is slow. Takes about 2 minutes."""
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import IS_CONTROL, require, run_script, start_cluster

SHOW_COUNT = 30
MAX_DURATION_S = 5
# A read quorum is 11 of a channel's 20 registrars. Without one, the fetch must exit 4.
MAX_ABSENT_REGISTRAR_COUNT = 9


def draw_absent_relays(relays: list[dict], channels: list[str]) -> list[dict]:
    """Return 12 random relays that leave each of `channels` a read quorum, as 99.7% of the draws do."""
    relay_by_certificate = {str(Path(relay["config"]).with_name("certificate.toml")): relay for relay in relays}
    command = [os.environ.get("GUST_LAB", "gust-lab"), "registrars"]
    registrar_sets = [set(subprocess.check_output([*command, channel, *relay_by_certificate], text=True).splitlines()) for channel in channels]
    require(all(len(registrars) == 20 for registrars in registrar_sets), "expected 20 registrars for each channel")
    while True:
        absent = random.sample(list(relay_by_certificate), 12)
        if all(len(registrars.intersection(absent)) <= MAX_ABSENT_REGISTRAR_COUNT for registrars in registrar_sets):
            return [relay_by_certificate[certificate] for certificate in absent]


def check_fetches() -> bool:
    with start_cluster(60, 12) as cluster:
        def publish_show(index: int) -> tuple[str, bytes]:
            channel, identity = cluster.create_channel(f"identity-{index}")
            key_arguments = ["--identity", identity]
            if index % 2:
                session_key = identity.with_suffix(".session")
                require(cluster.run_gust("key", "delegate", *key_arguments, "--valid-for", "4h", "--output", session_key).returncode == 0, "the delegation failed")
                key_arguments = ["--session-key", session_key]
            payload, input_path = os.urandom(300_000), identity.with_suffix(".bin")
            input_path.write_bytes(payload)
            publisher = cluster.start_client("publish", *key_arguments, "--input", input_path, "--state-directory", identity.with_suffix(".state"))
            require(publisher.wait_for_exit(90) == 0, publisher.read_log())
            return channel, payload

        def check_fetch(channel: str, payload: bytes) -> tuple[bool, float]:
            recording, output, start_time = cluster.directory / "show.gust", cluster.directory / "show.bin", time.monotonic()
            result = cluster.run_gust("fetch", channel, "--network", cluster.network, "--output", recording)
            duration_s = time.monotonic() - start_time
            is_verified = cluster.run_gust("verify", recording, "--channel", channel, "--complete", "--output", output).returncode == 0
            is_right = result.returncode == 0 and is_verified and output.read_bytes() == payload
            if not is_right:
                print(f"exit {result.returncode}: {result.stderr.strip()}", flush=True)
            return is_right, duration_s

        with ThreadPoolExecutor(6) as pool:
            shows = list(pool.map(publish_show, range(SHOW_COUNT)))
        absent = [] if IS_CONTROL else draw_absent_relays(cluster.relays, [channel for channel, _ in shows])
        has_failed = False
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            cluster.signal_relays(absent, signal_number)
            results = [check_fetch(*show) for show in shows]
            right_count, durations_s = sum(is_right for is_right, _ in results), sorted(duration_s for _, duration_s in results)
            print(f"{signal_number.name} for relays {sorted(map(cluster.relays.index, absent))}: {right_count} of {SHOW_COUNT} right, "
                  f"median {durations_s[SHOW_COUNT // 2]:.2f} s, slowest {durations_s[-1]:.2f} s", flush=True)
            has_failed |= right_count < SHOW_COUNT or durations_s[-1] >= MAX_DURATION_S
        return has_failed


run_script(check_fetches)
