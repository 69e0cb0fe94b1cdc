"""Checks of publishers, fetches and status queries, and the verdict on a run."""

from math import inf
from pathlib import Path

from audit import payload
from audit.check_viewers import PROPAGATION_LIMIT_S, VIEWER_CHECKS, find_proof_time
from audit.findings import Findings, Severity
from audit.history import History, Record, load_records
from audit.plan import Action, Plan

SAVE_LIMIT_S = 10
FETCH_LIMIT_S = 10
SPREAD_LIMIT_S = 120


def check_recorder(history: History, findings: Findings) -> None:
    for host in {action.host for action in history.plan.actions}:
        is_complete = bool(history.list_events(host, "recorder_end"))
        findings.require(is_complete, Severity.VOID, "complete history", host)
        for record in history.list_events(host, "recorder_delay"):
            findings.samples["recorder delays over 50 ms, s"].append(record["delay"])
    for record in history.records:
        if record["event"] == "recorder_error":
            findings.require(False, Severity.VOID, "complete history", record)
    for action in history.plan.actions:
        starts = history.list_events(action.name, "action")
        has_run = any(r["kind"] == action.kind and abs(r["time"] - action.time) < 2 for r in starts)
        findings.require(has_run, Severity.VOID, "complete history", action)
    for kind in ("revoke", "vouch", "equivocate", "fetch", "status"):
        for action in history.plan.list_actions(kind):
            results = history.list_events(action.name, kind)
            findings.require(bool(results), Severity.TIMELINESS, "command returns", action)
            if results and kind in ("revoke", "vouch", "equivocate"):
                has_succeeded = results[0]["exit_code"] == 0
                findings.require(has_succeeded, Severity.TIMELINESS, "command returns", results[0])


def check_relays(history: History, findings: Findings) -> None:
    for relay in history.plan.relays:
        for record in history.list_events(relay.name, "exit"):
            findings.require(
                record["exit_code"] in (0, -9), Severity.TIMELINESS, "relay exit", record
            )


def check_publisher(history: History, findings: Findings, source: Action) -> None:
    hosts = {relay.relay_id: relay.host for relay in history.plan.relays}
    for save in history.list_events(source.name, "saved"):
        domains = {hosts[r["relay"]] for r in save["receipts"] if r["relay"] in hosts}
        findings.require(len(domains) >= 3, Severity.SAFETY, "receipts", save)
    parts = history.parts_by_source[source.name]
    findings.require(bool(parts), Severity.TIMELINESS, "publisher starts", source.name)
    if source.label == "thief":
        return
    saves = history.collect_saves(source.channel)
    publish_times = {part.position[0]: part.publish_time for part in parts if part.length}
    exits = history.list_events(source.name, "exit")
    if exits and exits[0]["exit_code"] == 0:
        lengths = [record["length"] for record in history.list_events(source.name, "input_end")]
        is_whole = (
            lengths == [sum(part.length for part in parts)] and publish_times.keys() <= saves.keys()
        )
        findings.require(is_whole, Severity.SAFETY, "exit 0 means saved", source.name)
    elif history.list_events(source.name, "input_end"):
        findings.require(False, Severity.TIMELINESS, "command returns", (source.name, exits))
    outages = [
        phase
        for phase in history.plan.phases
        if phase.is_outage and (not phase.channels or source.channel in phase.channels)
    ]
    for sequence, start in publish_times.items():
        for outage in outages:
            if outage.time - SAVE_LIMIT_S < start < outage.end_time:
                start = outage.end_time
        save_time = saves.get(sequence, {"time": inf})["time"]
        last_exit = history.find_event_time(history.list_owners(source.channel)[-1].name, "exit")
        if save_time < inf or start + SAVE_LIMIT_S < last_exit:
            delay = max(0, save_time - start)
            findings.samples["save, s"].append(delay)
            detail = (source.name, sequence - history.start_time, delay)
            findings.require(delay <= SAVE_LIMIT_S, Severity.TIMELINESS, "save time", detail)


def is_loss_accepted(history: History, save: Record, time: float) -> bool:
    """An unspread segment with a lying acker is lost with its honest ackers and its publisher."""
    relay_ids = {receipt["relay"] for receipt in save["receipts"]}
    honest = [r for r in history.plan.relays if r.relay_id in relay_ids and not r.is_malicious]
    loss_times = [history.find_event_time(relay.name, "erased") for relay in honest]
    loss_time = max([*loss_times, history.find_event_time(save["name"], "exit")])
    return len(honest) < 3 and loss_time < min(time, save["time"] + SPREAD_LIMIT_S)


def check_fetch(history: History, findings: Findings, action: Action) -> None:
    """The payload must be the owner's saved segments, and any prefix of the unsaved ones."""
    first, last = (history.start_time + offset for offset in action.span)
    parts = [p for p in history.list_owner_parts(action.channel) if first <= p.position[0] <= last]
    saves = {
        sequence: save
        for sequence, save in history.collect_saves(action.channel).items()
        if first <= sequence <= last and save["time"] < action.time
    }
    is_excused = any(is_loss_accepted(history, save, action.time) for save in saves.values())
    # During an outage a fetch may fail or wait, but a success must still be exact.
    for result in history.list_events(action.name, "fetch") if action.label != "outage" else []:
        severity = Severity.ACCEPTED if is_excused else Severity.SAFETY
        findings.require(
            result["exit_code"] == 0 or not saves, severity, "saved is fetched", result
        )
        delay = result["time"] - action.time
        findings.samples["fetch, s"].append(delay)
        findings.require(delay <= FETCH_LIMIT_S, Severity.TIMELINESS, "fetch time", result)
    for result in history.list_events(action.name, "verify"):
        unsaved = [part for part in parts if part.position[0] not in saves]
        generated = [(part, part.generate_bytes()) for part in parts]
        is_exact = any(
            result["digest"]
            == payload.compute_digest(
                b"".join(content for part, content in generated if part not in unsaved[count:])
            )
            for count in range(len(unsaved), -1, -1)
        )
        is_exact = is_exact and result["exit_code"] == 0
        findings.require(is_exact, Severity.SAFETY, "fetched bytes", (action.span, result))


def check_status(history: History, findings: Findings, action: Action) -> None:
    for result in history.list_events(action.name, "status"):
        status, detail = result["status"], (action.label, action.options, result)
        findings.require(bool(status), Severity.TIMELINESS, "status answers", detail)
        if not status:
            continue
        if action.label == "revoked":
            findings.require(status["revocation_floor"] > 0, Severity.SAFETY, "relay floor", detail)
            continue
        is_held = find_proof_time(history, action.channel) + PROPAGATION_LIMIT_S < action.time
        is_wrong = is_held or action.label == "offline" or status["state"] == "compromised"
        severity = Severity.SAFETY if is_wrong else Severity.TIMELINESS
        findings.require(status["state"] == action.label, severity, "status state", detail)
    for result in history.list_events(action.name, "proof"):
        findings.require(result["exit_code"] == 0, Severity.SAFETY, "proof verifies", result)


def measure_goodput(history: History, findings: Findings) -> None:
    """Samples the bytes that all viewers played in each 10 s of an overload."""
    for phase in history.plan.phases:
        if phase.name != "overload":
            continue
        plays = [record for record in history.records if record["event"] == "play"]
        for start in range(int(phase.time), int(phase.end_time), 10):
            byte_count = sum(play["length"] for play in plays if start <= play["time"] < start + 10)
            findings.samples["goodput, Mbit/s"].append(byte_count * 8 / 10**7)


def check_history(history: History) -> Findings:
    findings = Findings()
    check_recorder(history, findings)
    check_relays(history, findings)
    measure_goodput(history, findings)
    checks_by_kind = {
        "publish": (check_publisher,),
        "watch": VIEWER_CHECKS,
        "fetch": (check_fetch,),
        "status": (check_status,),
    }
    for action in history.plan.actions:
        for check in checks_by_kind.get(action.kind, ()):
            check(history, findings, action)
    return findings


def report_run(plan_path: Path, history_paths: list[Path]) -> int:
    """Prints the report and returns the exit code."""
    findings = check_history(History(Plan.load(plan_path), load_records(history_paths)))
    print(findings.format_report())
    return 0 if findings.has_passed() else 1
