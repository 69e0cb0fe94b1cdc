"""Ended shows while relays are absent, lose their disks or keep leaving."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from audit.findings import Findings, Severity
from audit.shows.faults import REPAIR_TIME_S
from audit.shows.network import Network, Relay
from audit.trials.show import Show, create_channel

SAFETY, TIMELINESS = Severity.SAFETY, Severity.TIMELINESS
ANSWER_LIMIT_S = 5


def publish_shows(network: Network, host: str, show_count: int, duration_s: float) -> list[Show]:
    def publish_show(index: int) -> Show:
        show = Show(network, host, create_channel(network, is_exported=index % 2 == 1), 8000)
        show.wait_for_event("registered")
        time.sleep(duration_s)
        if exit_code := show.finish_input():
            raise RuntimeError(f"{show.name} exited {exit_code}")
        return show

    with ThreadPoolExecutor(6) as executor:
        return list(executor.map(publish_show, range(show_count)))


def run_absent_fifth(network: Network, generator: random.Random, findings: Findings) -> None:
    """Status and the default fetch of 30 shows, with a fifth paused, cut off, and then killed."""
    host = network.create_host()
    shows = publish_shows(network, host, 30, 2)

    def check_show(fault: str, show: Show) -> None:
        status, fetch = show.run_client(host, "status", "--json"), show.fetch_video(host)
        show_id = show.wait_for_event("registered")["show"]
        fields = [(status["json"] or {}).get(key) for key in ("state", "show")]
        for verb, result, is_right in (
            ("status", status, fields == ["offline", show_id]),
            ("fetch", fetch, fetch["is_exact"]),
        ):
            detail = (fault, result)
            findings.require(is_right or result["exit_code"], SAFETY, f"{verb} is right", detail)
            is_timely = result["exit_code"] == 0 and result["duration_s"] < ANSWER_LIMIT_S
            findings.require(is_timely, TIMELINESS, f"{verb} succeeds in time", detail)
            findings.samples[f"{verb}, {fault}, s"].append(result["duration_s"])

    for fault in ("paused", "cut off", "killed"):
        absent = generator.sample(network.relays, len(network.relays) // 5)
        hosts = [relay.host for relay in absent]
        if fault == "cut off":
            network.update_set("add", "isolated", hosts)
        else:
            for relay in absent:
                network.signal_relay(relay, signal.SIGSTOP if fault == "paused" else signal.SIGKILL)
        with ThreadPoolExecutor(3) as executor:
            list(executor.map(check_show, [fault] * len(shows), shows))
        if fault == "cut off":
            network.update_set("delete", "isolated", hosts)
        for relay in absent:
            network.signal_relay(relay, signal.SIGCONT)
        time.sleep(10 if fault != "killed" else 0)


def run_loss_at_exit(network: Network, generator: random.Random, findings: Findings) -> None:
    """At a publisher's exit, a fifth of the relays plus two lose their disks, holders first."""
    host, client_host = network.create_host(), network.create_host()
    for index in range(6):
        show = Show(network, host, create_channel(network, is_exported=index % 2 == 1), 8000)
        show_id = show.wait_for_event("registered")["show"]
        time.sleep(generator.choice([0, 1, 5]))
        receipts = {receipt["relay"] for receipt in show.wait_for_event("saved")["receipts"]}
        holders = [relay for relay in network.relays if relay.relay_id in receipts]
        fault = generator.choice(["none", "cut off", "holders paused", "holders restarted"])
        if fault == "cut off":
            network.update_set("add", "isolated", [host])
            time.sleep(4)
            network.update_set("delete", "isolated", [host])
        for relay in holders[:2] if fault.startswith("holders") else []:
            network.signal_relay(relay, signal.SIGSTOP)
            if fault == "holders restarted":
                network.kill_relay(relay)
                network.start_relay(relay)
        end_time, exit_code = time.time(), show.finish_input()
        for relay in network.relays:
            network.signal_relay(relay, signal.SIGSTOP)
        findings.samples["exit after the input's end, s"].append(time.time() - end_time)
        is_spread = exit_code == 0 and "not spread" not in network.read_log(show.name)
        findings.require(is_spread, TIMELINESS, "show is spread", (show.name, fault, exit_code))
        relays = generator.sample(network.relays, len(network.relays))
        relays.sort(key=show.is_stored_on, reverse=True)
        for relay in relays[: len(relays) // 5 + 2]:
            network.kill_relay(relay)
            network.replace_disk(relay)
            network.start_relay(relay)
        for relay in relays:
            network.signal_relay(relay, signal.SIGCONT)
        listing = show.run_client(client_host, "shows", "--json")
        is_listed = [(s["id"], s["state"]) for s in listing["json"] or []] == [(show_id, "closed")]
        findings.require(
            is_listed or listing["exit_code"], SAFETY, "list is true", (fault, listing)
        )
        fetch = show.fetch_video(client_host)
        findings.require(fetch["is_exact"] or not is_spread, SAFETY, "exact", (fault, fetch))
        findings.require(fetch["exit_code"] == 0, TIMELINESS, "fetch succeeds", (fault, fetch))
        time.sleep(15)


def run_departures(network: Network, generator: random.Random, findings: Findings) -> None:
    """A third of the relays fall silent. Then two holders leave for good in each repair time."""
    host = network.create_host()
    shows = publish_shows(network, host, 4, 5)
    # The first relay stays, as the clients' first contact.
    running = generator.sample(network.relays[1:], len(network.relays) - 1)

    def remove_relays(relays: list[Relay]) -> None:
        network.update_set("add", "isolated", [relay.host for relay in relays])
        for relay in relays:
            network.kill_relay(relay)
            running.remove(relay)

    others = [relay for relay in running if not shows[0].is_stored_on(relay)]
    remove_relays(others[: len(network.relays) // 3])
    while len(running) >= 6:
        running.sort(key=shows[0].is_stored_on, reverse=True)
        remove_relays(running[:2])
        # A restart makes a holder forget which relays are silent.
        for relay in filter(shows[0].is_stored_on, running):
            if generator.random() < 0.7:
                network.kill_relay(relay)
                network.start_relay(relay)
        time.sleep(REPAIR_TIME_S + 1)
        copy_count = sum(map(shows[0].is_stored_on, [network.relays[0], *running]))
        findings.samples["copies after the repair time"].append(copy_count)
        findings.require(copy_count >= 5, TIMELINESS, "copies return", (len(running), copy_count))
    for show in shows[::2]:
        fetch = show.fetch_video(host, "--show", show.wait_for_event("registered")["show"])
        findings.require(fetch["is_exact"], SAFETY, "exact", fetch)
