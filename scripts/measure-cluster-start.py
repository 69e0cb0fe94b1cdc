#!/usr/bin/env python3
"""Starts relay processes all at once, and prints their start time and received bytes."""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

# A cluster's advertisement, with its certificate and browser URL.
ADVERTISEMENT_BYTES = 300
TIMEOUT_S = 300
# Covers the first leases, which follow readiness.
SETTLING_S = 5
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def read_metric(admin_address: str, name: str) -> float:
    with OPENER.open(f"http://{admin_address}/metrics", timeout=TIMEOUT_S) as response:
        lines = response.read().decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"gust_{name} "))


def measure_start(gust: str, relay_count: int, directory: Path) -> dict[str, float]:
    started_at = time.monotonic()
    arguments = ["--relays", str(relay_count), "--domains", "10", "--directory", str(directory)]
    cluster = subprocess.Popen([gust, "cluster", "up", *arguments])

    def pause_polling() -> None:
        if cluster.poll() is not None or time.monotonic() - started_at > TIMEOUT_S:
            sys.exit(f"the cluster has exited, or has not started within {TIMEOUT_S} s")
        time.sleep(0.05)

    try:
        while not (directory / "cluster.json").exists():
            pause_polling()
        ready_s = time.monotonic() - started_at
        relays = json.loads((directory / "cluster.json").read_text())["relays"]
        addresses = [relay["admin_address"] for relay in relays]
        for address in addresses:
            while read_metric(address, "roster_relays") < relay_count:
                pause_polling()
        complete_s = time.monotonic() - started_at
        time.sleep(SETTLING_S)
        received = [read_metric(address, "received_bytes_total") for address in addresses]
    finally:
        cluster.terminate()
        cluster.wait()
    roster_bytes = ADVERTISEMENT_BYTES * relay_count
    return {
        "relay_count": relay_count,
        "ready_s": round(ready_s, 1),
        "rosters_complete_s": round(complete_s, 1),
        "mean_received_bytes": round(statistics.mean(received)),
        "max_received_bytes": round(max(received)),
        "mean_roster_multiple": round(statistics.mean(received) / roster_bytes, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gust", default="target/release/gust", help="the program to measure")
    parser.add_argument("--relays", type=int, default=1000, help="the number of relays")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_start(options.gust, options.relays, Path(directory))))


if __name__ == "__main__":
    main()
