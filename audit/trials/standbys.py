"""Standbys that reach few relays must not sign beside a primary that is live."""

import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from audit.findings import Findings, Severity
from audit.shows.faults import RelayFaults
from audit.shows.network import Network
from audit.trials.show import Show, create_channel

DURATION_S = 150
FAULTS = ["kill_fifth", "pause_fifth", "isolate_fifth", "kill_all", "pause_all", "erase"]


def block_addresses(host: str, addresses: list[str], verdict: str) -> None:
    """Replaces the firewall of `host`."""
    rule = f"ip daddr {{ {','.join(addresses)} }} {verdict};" if addresses else ""
    table = (
        f"table inet blocked {{ chain output {{ type filter hook output priority 0; {rule} }}; }}"
    )
    subprocess.run(["ip", "netns", "exec", host, "nft", f"flush ruleset; {table}"], check=True)


def run_standbys(network: Network, generator: random.Random, findings: Findings) -> None:
    end_time = time.time() + DURATION_S

    def run_channel(generator: random.Random) -> None:
        host, standby_host = network.create_host(), network.create_host()
        channel = create_channel(network, is_exported=generator.random() < 0.5)
        primary = Show(network, host, channel)
        primary.wait_for_event("saved")
        while time.time() < end_time:
            holders = {r["relay"] for r in primary.list_events("saved")[-1]["receipts"]}
            relays = generator.sample(network.relays[1:], len(network.relays) - 1)
            relays.sort(key=lambda relay: relay.relay_id in holders, reverse=True)
            blocked_count = generator.choice([0, 3, len(relays) // 2, len(relays) - 3])
            verdict = generator.choice(["drop", "reject"])
            block_addresses(standby_host, [r.host for r in relays[:blocked_count]], verdict)
            standby = Show(network, standby_host, channel)
            time.sleep(generator.choice([6, 14, 30]))
            standby.process.kill()
            standby.process.wait()
            parts = standby.list_events("published")
            detail = (primary.name, standby.name, blocked_count, verdict, parts[:1])
            findings.require(not parts, Severity.SAFETY, "standby waits", detail)
            if parts:
                break
        is_marked = bool(primary.list_events("conflict"))
        findings.require(not is_marked, Severity.SAFETY, "no mark", primary.name)
        primary.process.kill()

    with ThreadPoolExecutor(8) as executor:
        results = executor.map(run_channel, [random.Random(generator.random()) for _ in range(8)])
        time.sleep(5)
        RelayFaults(network, generator, []).run_faults(FAULTS, end_time - 20)
        list(results)


def run_resumptions(network: Network, generator: random.Random, findings: Findings) -> None:
    """Paused primaries resume beside their standbys. They miss two relays, and two restart."""
    host, standby_host = network.create_host(), network.create_host()
    for _ in range(4):
        block_addresses(host, [], "drop")
        channels = [create_channel(network, is_exported=False) for _ in range(24)]
        primaries = [Show(network, host, channel, 160) for channel in channels]
        for primary in primaries:
            primary.wait_for_event("registered")
        standbys = [Show(network, standby_host, channel, 160) for channel in channels]
        time.sleep(4)
        network.update_set("add", "isolated", [host])
        for primary in primaries:
            primary.process.send_signal(signal.SIGSTOP)
        time.sleep(12)
        block_addresses(host, [r.host for r in generator.sample(network.relays, 2)], "drop")
        network.update_set("delete", "isolated", [host])
        for primary in primaries:
            primary.process.send_signal(signal.SIGCONT)
        delay_s = generator.uniform(1, 7)
        time.sleep(delay_s)
        RelayFaults(network, generator, []).erase_disks()
        time.sleep(20)
        for primary, standby in zip(primaries, standbys, strict=True):
            is_marked = bool(primary.list_events("conflict") or standby.list_events("conflict"))
            detail = (primary.name, standby.name, round(delay_s, 1))
            findings.require(not is_marked, Severity.SAFETY, "no mark", detail)
            primary.process.kill()
            standby.process.kill()
