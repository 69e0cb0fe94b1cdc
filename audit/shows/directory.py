"""Records and checks what `gust list` and a running `gust directory serve` show as live."""

import json
import subprocess
import threading
import time
from itertools import count

from audit.findings import Findings, Severity
from audit.shows.history import History, Record, Run
from audit.shows.network import Network

PROBE_INTERVAL_S = 3
# docs/directory.md: a header counts for 50 s, and a running directory surveys every 10 to 25 s.
HEADER_LIFETIME_S, SURVEY_INTERVAL_S = 50, 25
APPEARANCE_TIME_S = 10


def record_directory(network: Network, host: str) -> None:
    network.spawn_process(host, "directory", "directory", "serve", "--listen", "127.0.0.1:8080")

    def record_list(name: str) -> None:
        network.write_record("list", **network.run_command(host, name, "list", "--json"))

    for index in count():
        time.sleep(PROBE_INTERVAL_S)
        threading.Thread(target=record_list, args=[f"list{index}"], daemon=True).start()
        start_time, url = time.time(), "http://127.0.0.1:8080/api/channels?limit=200"
        process = network.spawn_process(
            host, "curl", "-sfm5", url, binary="/usr/bin/curl", stdout=subprocess.PIPE
        )
        if stdout := process.communicate()[0]:
            entries = [entry | {"records": ""} for entry in json.loads(stdout)["channels"]]
            fields = {"start_time": start_time, "exit_code": 0, "stdout": json.dumps(entries)}
            network.write_record("directory", name=f"directory{index}", **fields)


def check_entry(history: History, findings: Findings, probe: Record, entry: Record) -> None:
    channels = {r["channel_id"]: r["channel"] for r in history.list_records("channel")}
    runs = history.runs_by_channel[channels[entry["channel"]]]
    detail = (probe["name"], f"exit {probe['exit_code']}", entry["show"], entry["title"])
    signers = [run for run in runs if run.has_show(entry["show"])]
    is_listed = any(run.is_listed for run in signers)
    findings.require(is_listed, Severity.SAFETY, "entry asked to be listed", detail)
    if not is_listed:
        return
    run = next(run for run in signers if run.is_listed)
    is_titled = entry["title"] in (
        None,
        *(f"run {other.index}" for other in runs if other.is_listed),
    )
    findings.require(is_titled, Severity.SAFETY, "entry has a listed title", detail)
    if probe["exit_code"] != 0 or not history.is_calm(probe["start_time"], probe["time"]):
        return
    due_time = probe["start_time"] - (SURVEY_INTERVAL_S if probe["kind"] == "directory" else 0)
    is_fresh = any(
        due_time - HEADER_LIFETIME_S - 1 < event["time"] and event["length"]
        for event in run.list_events("published")
    )
    findings.require(is_fresh, Severity.SAFETY, "entry is fresh", detail)
    has_ended = run.exit_code == 0 and run.exit_time < probe["start_time"] - APPEARANCE_TIME_S
    # An overtaken show has no end marker, and leaves as after a crash.
    has_ended &= len(history.list_shows(run, run.exit_time)) == 1
    findings.require(not has_ended, Severity.TIMELINESS, "ended show is delisted", detail)
    is_revoked = history.is_revoked_thief(run.index, probe | {"start_time": due_time})
    findings.require(not is_revoked, Severity.SAFETY, "revoked show is delisted", detail)


def is_live_throughout(run: Run, start_time: float, end_time: float) -> bool:
    """Returns whether `run` was registered, and saved each second of the interval promptly."""
    prompt = {s.sequence for s in run.list_saved() if s.save_time < s.publish_time + 3}
    return run.is_registered(start_time) and all(
        sequence in prompt for sequence in range(int(start_time), int(end_time) + 2)
    )


def check_directory(history: History, findings: Findings) -> None:
    for probe in history.list_records("list", "directory"):
        findings.check_counts[f"({probe['kind']})"] += 1
        entries = json.loads(probe["stdout"] or "[]")
        for entry in entries:
            check_entry(history, findings, probe, entry)
        start_time = probe["start_time"] - APPEARANCE_TIME_S
        if not history.is_calm(start_time, probe["time"]):
            continue
        detail = (probe["name"], probe["exit_code"])
        findings.require(probe["exit_code"] == 0, Severity.TIMELINESS, "list succeeds", detail)
        for run in history.runs.values():
            if run.is_listed and is_live_throughout(run, start_time, probe["time"]):
                is_present = any(run.has_show(entry["show"]) for entry in entries)
                check = "live show is listed"
                findings.require(is_present, Severity.TIMELINESS, check, (*detail, run.index))
