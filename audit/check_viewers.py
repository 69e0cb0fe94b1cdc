"""Checks of `gust watch` sessions: bytes, order, freshness, revocations and proofs."""

from math import inf

from audit.findings import Findings, Severity
from audit.history import History, Part, Position, Record, get_position
from audit.plan import UNCONFIRMED_EXIT_CODE, Action

LAG_LIMIT_S = 5
RECOVERY_LIMIT_S = 5
PROPAGATION_LIMIT_S = 10
CLOCK_UNCERTAINTY_S = 0.1
SAMPLE_INTERVAL_S = 0.1
LAST_PART = 0xFFFF


def check_exit_code(history: History, findings: Findings, viewer: Action, record: Record) -> None:
    """A viewer must exit 4 after a gap of unknown content, and may after a thief's fork."""
    has_unknown_gap = any(
        r.get("reason") == "unknown" for r in history.list_events(viewer.name, "gap")
    )
    sources = history.list_actions("publish", viewer.channel)
    # A later run with that label has the same state directory, and closes the killed run's show.
    has_crash = any(
        kill.name == source.name
        and kill.time < record["time"]
        and not any(
            a.label == source.label and kill.time <= a.time < record["time"] for a in sources
        )
        for kill in history.plan.list_actions("kill")
        for source in sources
    )
    has_thief = any(source.label == "thief" and source.time < record["time"] for source in sources)
    has_disputed_gap = has_thief and any(
        r.get("reason") == "broken_link" for r in history.list_events(viewer.name, "gap")
    )
    may_lack_video = has_disputed_gap or (has_unknown_gap and (has_crash or has_thief))
    exit_code, detail = record["exit_code"], (viewer.name, record)
    is_expected = not exit_code or (exit_code == UNCONFIRMED_EXIT_CODE and may_lack_video)
    findings.require(is_expected, Severity.TIMELINESS, "viewer exit", detail)
    findings.require(
        exit_code != 0 or not has_unknown_gap, Severity.SAFETY, "exit 0 is confirmed", detail
    )


def check_bytes(history: History, findings: Findings, viewer: Action) -> None:
    for record in history.list_session(viewer):
        detail = (viewer.name, record)
        if record["event"] == "play":
            # The bytes of `gust-lab equivocate` are unknown, so only their sequence is checked.
            is_rival = any(
                abs(record["sequence"] - history.start_time - action.time) <= 3
                for action in history.list_actions("equivocate", viewer.channel)
            )
            is_known = history.find_part(viewer.channel, record) is not None
            findings.require(is_known or is_rival, Severity.SAFETY, "bytes", detail)
        elif record["event"] == "exit":
            findings.require(record["extra_length"] == 0, Severity.SAFETY, "bytes", detail)
            check_exit_code(history, findings, viewer, record)
        if record.get("exit_code") in (0, UNCONFIRMED_EXIT_CODE) or record.get("state") == "ended":
            sources = history.list_actions("publish", viewer.channel)
            end_time = min(history.find_event_time(s.name, "input_end") for s in sources)
            has_ended = end_time <= record["time"] + CLOCK_UNCERTAINTY_S
            findings.require(has_ended, Severity.SAFETY, "signed end", detail)


def check_order(history: History, findings: Findings, viewer: Action) -> None:
    """Plays and gaps must cover each position once, and adjacent plays must be adjacent input."""
    covered: Position | None = None
    previous_part: Part | None = None
    sources = history.list_actions("publish", viewer.channel)
    all_parts = [part for source in sources for part in history.parts_by_source[source.name]]
    for record in history.list_session(viewer):
        part = None
        if record["event"] == "play":
            first = last = get_position(record)
            part = history.find_part(viewer.channel, record)
        elif record["event"] == "gap":
            first = record["first_sequence"], record.get("first_part") or 0
            last_part = record.get("last_part")
            last = record["last_sequence"], LAST_PART if last_part is None else last_part
            time = record["time"] + CLOCK_UNCERTAINTY_S
            head = max((p.position[0] for p in all_parts if p.publish_time <= time), default=0)
            findings.require(last[0] <= head, Severity.SAFETY, "gap bound", (viewer.name, record))
        else:
            continue
        detail = (viewer.name, "after", covered, record)
        if covered:
            is_next = first in ((covered[0], covered[1] + 1), (covered[0] + 1, 0))
            findings.require(is_next and first <= last, Severity.SAFETY, "order", detail)
        if previous_part and not (part and part.length == 0):
            following = history.parts_by_source[previous_part.source.name][
                previous_part.index + 1 :
            ]
            expected = next((p for p in following if p.length), None)
            is_continuous = part is expected if part else not expected or first <= expected.position
            findings.require(is_continuous, Severity.SAFETY, "continuity", detail)
        if not part or part.length:
            previous_part = part
        covered = last


def list_live_intervals(
    history: History, findings: Findings, viewer: Action
) -> list[tuple[float, float]]:
    """Returns when the viewer was `live`, and checks the age of its newest bytes meanwhile."""
    pauses = [a for a in history.plan.list_actions("pause") if a.name == viewer.name]
    intervals = []
    is_live, previous_time, capture_time = False, viewer.time, inf
    for record in [*history.list_session(viewer), {"event": "leave", "time": viewer.end_time}]:
        time = record["time"]
        part = history.find_part(viewer.channel, record) if record["event"] == "play" else None
        if is_live:
            intervals.append((previous_time, time))
            # A stopped process cannot report a stall, but must do so before it releases old bytes.
            is_paused = any(p.time <= time <= p.end_time + 0.5 for p in pauses)
            lag = 0 if is_paused else time - capture_time
            if part and part.length:
                lag = max(lag, time - part.compute_capture_time(0))
                findings.samples["lag of a live play, s"].append(
                    time - part.compute_capture_time(0)
                )
            detail = (viewer.name, f"lag {lag:.2f}", record)
            findings.require(
                lag <= LAG_LIMIT_S + CLOCK_UNCERTAINTY_S, Severity.SAFETY, "lag", detail
            )
        if part and part.length:
            capture_time = part.compute_capture_time(part.length - 1)
        if record["event"] in ("state", "exit"):
            is_live = record.get("state") == "live"
        previous_time = time
    return intervals


def check_liveness(history: History, findings: Findings, viewer: Action) -> None:
    intervals = list_live_intervals(history, findings, viewer)
    if viewer.span:
        return
    live_steps = {
        step
        for start, end in intervals
        for step in range(round(start / SAMPLE_INTERVAL_S), round(end / SAMPLE_INTERVAL_S))
    }
    end_time = min(viewer.end_time, history.list_owners(viewer.channel)[-1].end_time)

    def list_stalled_times(start: float, end: float) -> list[float]:
        steps = range(
            round(start / SAMPLE_INTERVAL_S), round(min(end, end_time) / SAMPLE_INTERVAL_S)
        )
        return [round(step * SAMPLE_INTERVAL_S, 1) for step in steps if step not in live_steps]

    phases = [p for p in history.plan.phases if not p.channels or viewer.channel in p.channels]
    outages = [(p.time, p.end_time) for p in phases if p.is_outage]
    outages += [
        (a.time, a.end_time) for a in history.plan.list_actions("pause") if a.name == viewer.name
    ]
    if viewer.label == "surge":
        outages += [(p.time, p.end_time) for p in phases if p.name == "overload"]
    for phase in phases:
        start, end = max(phase.time, viewer.time + RECOVERY_LIMIT_S), min(phase.end_time, end_time)
        if not phase.is_outage and start < end:
            share = len(list_stalled_times(start, end)) / (end - start) * SAMPLE_INTERVAL_S
            findings.samples[f"not live in {phase.name} {viewer.label}, %"].append(100 * share)
        is_interrupted = any(
            begin < phase.end_time + 10 and phase.end_time < finish for begin, finish in outages
        )
        if phase.is_outage and viewer.time < phase.time < end_time - 20 and not is_interrupted:
            stalled = list_stalled_times(phase.end_time, phase.end_time + 14)
            recovery = stalled[-1] - phase.end_time if stalled else 0
            findings.samples[f"recovery from {phase.name}, s"].append(recovery)
    stalled = [
        time
        for time in list_stalled_times(viewer.time + RECOVERY_LIMIT_S, end_time)
        if not any(start <= time <= end + RECOVERY_LIMIT_S for start, end in outages)
    ]
    detail = (viewer.name, viewer.options, f"{len(stalled) / 10} s", stalled[:1], stalled[-1:])
    findings.require(not stalled, Severity.TIMELINESS, "live with a path", detail)


def check_rewind(history: History, findings: Findings, viewer: Action) -> None:
    """A rewind must play every part that the owner had saved when it began."""
    if not viewer.span:
        return
    plays = [record for record in history.list_session(viewer) if record["event"] == "play"]
    played = {(get_position(play), play["digest"]) for play in plays}
    saves = history.collect_saves(viewer.channel)
    missing = [
        part.position
        for part in history.list_owner_parts(viewer.channel)
        if part.length
        and part.position[0] >= history.start_time + viewer.span[0]
        and saves.get(part.position[0], {"time": inf})["time"] < viewer.time
        and (part.position, part.digest) not in played
    ]
    is_skipped = bool(plays and missing and missing[0] < get_position(plays[-1]))
    severity = Severity.SAFETY if is_skipped else Severity.TIMELINESS
    detail = (viewer.name, len(missing), missing[:1], missing[-1:])
    findings.require(not missing, severity, "rewind", detail)
    findings.samples["rewind start, s"].append(plays[0]["time"] - viewer.time if plays else inf)


def check_revocation(history: History, findings: Findings, viewer: Action) -> None:
    learn_time = history.find_event_time(viewer.name, "revocation")
    revokes = history.list_actions("revoke", viewer.channel)
    if learn_time < inf:
        is_requested = any(revoke.time <= learn_time + CLOCK_UNCERTAINTY_S for revoke in revokes)
        findings.require(is_requested, Severity.SAFETY, "revocation soundness", viewer.name)
    for revoke in revokes:
        connection_time = history.find_connection_time(viewer.host, revoke.host, revoke.time)
        start = max(connection_time, viewer.time)
        end_time = min(viewer.end_time, history.find_event_time(viewer.name, "exit"))
        if start + PROPAGATION_LIMIT_S < end_time:
            delay = learn_time - start
            findings.samples["revocation, s"].append(max(0, delay))
            is_timely = delay <= PROPAGATION_LIMIT_S
            findings.require(
                is_timely, Severity.TIMELINESS, "revocation time", (viewer.name, delay)
            )
        is_informed = viewer.time > connection_time + PROPAGATION_LIMIT_S
        for record in history.list_session(viewer):
            is_informed = is_informed or record["event"] == "revocation"
            if record["event"] == "play" and is_informed:
                part = history.find_part(viewer.channel, record)
                is_owner = bool(part and (part.source.label != "thief" or not part.length))
                findings.require(is_owner, Severity.SAFETY, "revoked play", (viewer.name, record))


def find_fork_time(history: History, channel: str) -> float:
    """Returns when two branches of `channel` first existed."""
    thieves = [a for a in history.list_actions("publish", channel) if a.label == "thief"]
    return min((a.time for a in thieves + history.list_actions("equivocate", channel)), default=inf)


def find_proof_time(history: History, channel: str) -> float:
    """Returns when any viewer of `channel` first held a proof."""
    viewers = history.list_actions("watch", channel)
    return min((history.find_event_time(v.name, "conflict") for v in viewers), default=inf)


def is_marked(record: Record) -> bool:
    return record["event"] == "conflict" or record.get("state") == "compromised"


def check_conflict(history: History, findings: Findings, viewer: Action) -> None:
    fork_time = find_fork_time(history, viewer.channel)
    revoke_time = min((a.time for a in history.list_actions("revoke", viewer.channel)), default=inf)
    has_proof, mark_time = False, inf
    for record in history.list_session(viewer):
        detail = (viewer.name, record)
        if is_marked(record):
            findings.require(fork_time <= record["time"], Severity.SAFETY, "mark soundness", detail)
            has_proof = True
        if record.get("state") == "compromised":
            mark_time = min(mark_time, record["time"])
        if record["event"] == "play" and has_proof:
            findings.require(revoke_time <= record["time"], Severity.SAFETY, "marked play", detail)
    partitions = history.plan.list_actions("partition")
    start = max([fork_time] + [p.end_time for p in partitions if p.time <= fork_time < p.end_time])
    if viewer.time < start and start + PROPAGATION_LIMIT_S < min(revoke_time, viewer.end_time):
        delay = mark_time - start
        findings.samples[f"mark of {viewer.channel}, s"].append(delay)
        is_held = (
            max(start, find_proof_time(history, viewer.channel)) + PROPAGATION_LIMIT_S < mark_time
        )
        severity = Severity.SAFETY if is_held else Severity.TIMELINESS
        findings.require(delay <= PROPAGATION_LIMIT_S, severity, "proof time", (viewer.name, delay))


VIEWER_CHECKS = (
    check_bytes,
    check_order,
    check_liveness,
    check_rewind,
    check_revocation,
    check_conflict,
)
