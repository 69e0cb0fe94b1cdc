"""A traffic quota against the bytes on the interface, and what an exhausted relay serves."""

import random
import re
import subprocess
import time

from audit.findings import Findings, Severity
from audit.shows.network import RELAY_PORT, Network, Relay
from audit.trials.show import Show, create_channel

QUOTA_GB = 2000
# docs/operators.md: the quota is 31 days of refill and a bucket of two.
REFILL_BYTES_PER_S = QUOTA_GB * 10**9 / (33 * 86_400)
ETHERNET_HEADER_SIZE = 14


def run_on_host(host: str, *command: str) -> str:
    return subprocess.check_output(["ip", "netns", "exec", host, *command], text=True)


def read_usage(relay: Relay) -> tuple[float, int]:
    """Returns the charged bytes, up to a constant, and those of IP packets in both directions."""
    metrics = run_on_host(relay.host, "curl", "-s", f"http://127.0.0.1:{RELAY_PORT + 1}/metrics")
    credit = float(re.findall(r"(?m)^gust_traffic_credit_bytes (\S+)", metrics)[0])
    line = run_on_host(relay.host, "grep", "eth0", "/proc/net/dev")
    counts = [int(word) for word in line.split()[1:]]
    ip_bytes = counts[0] + counts[8] - ETHERNET_HEADER_SIZE * (counts[1] + counts[9])
    return REFILL_BYTES_PER_S * time.time() - credit, ip_bytes


def restart_with_credit(network: Network, relay: Relay, credit_bytes: int) -> None:
    network.kill_relay(relay)
    directory = network.directory / relay.name
    text = (directory / "relay.toml").read_text()
    if "\nmonthly_traffic_gb" not in text:
        text = text.replace("cores = 1", f"cores = 1\nmonthly_traffic_gb = {QUOTA_GB}")
        (directory / "relay.toml").write_text(text)
    (directory / "relay.key.traffic").write_text(
        f'format = "gust-traffic-credit"\nversion = 1\n'
        f"byte_count = {credit_bytes}\ntime_seconds = {int(time.time())}\n"
    )
    network.start_relay(relay)


def run_quotas(network: Network, generator: random.Random, findings: Findings) -> None:
    host = network.create_host()
    for relay in network.relays:
        restart_with_credit(network, relay, 50 * 10**9)
    time.sleep(10)
    show = Show(network, host, create_channel(network, is_exported=False), 25_008)
    show.wait_for_event("saved")
    for index in range(8):
        words = ["watch", show.channel_id, "--output", "-"]
        network.spawn_process(host, f"viewer{index}", *words, stdout=subprocess.DEVNULL)
    before = list(map(read_usage, network.relays))
    time.sleep(60)
    after = list(map(read_usage, network.relays))
    for relay, start, end in zip(network.relays, before, after, strict=True):
        charged_bytes, ip_bytes = end[0] - start[0], end[1] - start[1]
        # The credit is updated in whole seconds.
        is_covered = ip_bytes <= charged_bytes + 2 * REFILL_BYTES_PER_S
        detail = (relay.name, round(charged_bytes), ip_bytes)
        findings.require(is_covered, Severity.SAFETY, "traffic is charged", detail)
        if show.is_stored_on(relay) or ip_bytes > 10**7:
            findings.samples["charged over transferred"].append(charged_bytes / ip_bytes)
    show.finish_input()

    holders = list(filter(show.is_stored_on, network.relays))
    for relay in holders:
        restart_with_credit(network, relay, 0)
    time.sleep(10)
    fetch = show.fetch_video(host)
    findings.require(fetch["is_exact"], Severity.SAFETY, "exhausted holders serve", fetch)
    findings.samples["fetch from exhausted holders, s"].append(fetch["duration_s"])
    for is_exported in (False, True):
        later = Show(network, host, create_channel(network, is_exported))
        time.sleep(generator.uniform(4, 8))
        findings.require(later.finish_input() == 0, Severity.TIMELINESS, "saves", later.name)
        signers = {r["relay"] for save in later.list_events("saved") for r in save["receipts"]}
        exhausted = [relay.name for relay in holders if relay.relay_id in signers]
        findings.require(not exhausted, Severity.SAFETY, "no receipt without credit", exhausted)
