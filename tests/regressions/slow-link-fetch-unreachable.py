#!/usr/bin/env python3
"""`gust fetch` exits 1 on a slow link although bytes keep arriving. Takes about 5 minutes."""
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import require, run_script, start_cluster
from link_harness import Link, enter_network_namespace

INPUT_BYTES = 150_000
LINKS = [(80, 200), (50, 200), (50, 2000), (30, 2000)]  # kbit/s, queue in ms


def check_fetches() -> bool:
    enter_network_namespace()
    with start_cluster() as cluster:
        channel, identity = cluster.create_channel()
        input_path = cluster.directory / "input.bin"
        input_path.write_bytes(os.urandom(INPUT_BYTES))
        require(cluster.start_client("publish", "--identity", identity, "--input", input_path).wait_for_exit(60) == 0, "the publisher failed")

        def check_fetch(rate_kbit: int, queue_ms: int) -> bool:
            link, start_time = Link(cluster, rate_kbit, rate_kbit, queue_ms), time.monotonic()
            recording, payload = (cluster.directory / f"{link.name}.{suffix}" for suffix in ("gust", "bin"))
            result = cluster.run_gust("fetch", channel, "--network", cluster.network, "--output", recording, prefix=link.prefix, timeout_s=600)
            print(f"{rate_kbit} kbit/s, queue {queue_ms} ms: exit {result.returncode} after {time.monotonic() - start_time:.0f} s "
                  f"and {link.get_byte_counts()[0]} bytes: {result.stderr.strip()[-200:]!r}", flush=True)
            cluster.run_gust("verify", recording, "--channel", channel, "--output", payload)
            return payload.exists() and payload.read_bytes() == input_path.read_bytes()

        with ThreadPoolExecutor(len(LINKS)) as pool:
            return not all(pool.map(check_fetch, *zip(*LINKS, strict=False)))


run_script(check_fetches)
