"""Checks each recorded answer against what the publishers signed and saved."""

import json
import re
from math import inf
from pathlib import Path

from audit.findings import Findings, Severity
from audit.shows.directory import check_directory
from audit.shows.history import History, Record, Run, Segment
from audit.shows.words import INVALID_RUN, Extent

SAFETY, TIMELINESS = Severity.SAFETY, Severity.TIMELINESS
LAG_LIMIT_S = 5.1
NAMED_RANGE = re.compile(r"sequences (\d+) to (\d+) (?:were|are|have) ([^\n;]*)")
DENIAL = re.compile("no registered show|no registered broadcast|expired|abandoned|lost a fork")


class Checker:
    def __init__(self, history: History) -> None:
        self.history, self.findings = history, Findings()

    def require(
        self, condition: bool, severity: Severity, check: str, probe: Record, *details: object
    ) -> None:
        detail = (probe["name"], f"exit {probe['exit_code']}", *details, probe["message"][-300:])
        self.findings.require(condition, severity, check, detail)

    def check_run(self, run: Run) -> None:
        name = f"{run.channel}.run{run.index}"
        relays = {r["relay_id"]: r for r in self.history.list_records("relay")}
        for save in run.list_events("saved"):
            domain_count = len({relays[receipt["relay"]]["domain"] for receipt in save["receipts"]})
            self.findings.require(domain_count >= 3, SAFETY, "receipts", (name, save))
            has_storage = all(
                relays[receipt["relay"]]["limit"] != "storage = false"
                for receipt in save["receipts"]
            )
            self.findings.require(has_storage, SAFETY, "receipts need storage", (name, save))
        if run.exit_code == 0:
            is_saved = all(s.save_time < inf for s in run.segments.values() if s.end > s.start)
            self.findings.require(is_saved, SAFETY, "exit 0 means saved", name)
        is_expected = run.exit_code in (0, 1, 4, -9, None)
        self.findings.require(is_expected, TIMELINESS, "publisher exit", (name, run.exit_code))
        self.check_mark(run.channel, bool(run.list_events("conflict")), name)

    def check_mark(self, channel: str, is_marked: bool, name: str) -> None:
        severity = Severity.ACCEPTED if self.history.may_have_forked(channel) else SAFETY
        self.findings.require(not is_marked, severity, "no mark", name)

    def check_bytes(self, probe: Record, extents: list[Extent]) -> None:
        is_own = all(
            run != INVALID_RUN and self.history.runs[run].channel == probe["channel"]
            for run, _, _ in extents
        )
        ends: dict[int, int] = {}
        for run, start, end in extents:
            is_own = is_own and ends.get(run, 0) <= start
            ends[run] = end
        self.require(is_own, SAFETY, "bytes", probe, extents)
        if is_own and probe["exit_code"] == 0:
            stolen = [run for run in ends if self.history.is_revoked_thief(run, probe)]
            self.require(not stolen, SAFETY, "no revoked video", probe, stolen)

    def check_success(self, probe: Record) -> None:
        """Without faults, a question about shows that have all ended cleanly must succeed."""
        start_time, end_time = probe["start_time"], probe["time"]
        runs = self.history.runs_by_channel[probe["channel"]]
        runs = [run for run in runs if run.start_time < end_time]
        if probe["kind"] == "fetch_show":
            runs = [run for run in runs if run.has_show(probe["show"])]
        elif probe["kind"] in ("fetch_last", "status"):
            runs = runs[-1:]
        elif probe["kind"] == "shows":
            runs = []
        elif not probe["is_final"]:
            return
        last_run = self.history.runs_by_channel[probe["channel"]][-1]
        is_settled = all(
            run.list_saved()
            and not self.history.may_be_revoked(run, probe)
            and (
                (run.exit_code == 0 and run.exit_time < start_time)
                or (probe["is_final"] and run.state == last_run.state)
            )
            for run in runs
        )
        is_settled = is_settled and (bool(runs) or probe["kind"] == "shows")
        if is_settled and self.history.is_calm(start_time, end_time):
            self.require(probe["exit_code"] == 0, TIMELINESS, f"{probe['kind']} succeeds", probe)
            self.findings.samples[f"{probe['kind']}, s"].append(end_time - start_time)

    def check_status(self, probe: Record) -> None:
        if not probe["stdout"]:
            return
        status, runs = json.loads(probe["stdout"]), self.history.runs_by_channel[probe["channel"]]
        self.check_mark(probe["channel"], status["state"] == "compromised", probe["name"])
        if status["state"] == "live":
            is_fresh = any(
                probe["start_time"] - LAG_LIMIT_S < event["time"] < probe["time"]
                for run in runs
                for event in run.list_events("published")
            )
            self.require(is_fresh, SAFETY, "live is fresh", probe)
        elif status["state"] == "offline" and probe["exit_code"] == 0:
            running = [
                run.index
                for run in runs
                if run.is_registered(probe["start_time"])
                and any(
                    s.publish_time > probe["time"]
                    and self.history.find_show(s)
                    in self.history.list_shows(run, probe["start_time"])
                    for s in run.list_saved()
                )
                and not self.history.may_be_revoked(run, probe)
            ]
            self.require(not running, SAFETY, "offline is true", probe, running, status)

    def check_shows(self, probe: Record) -> None:
        shows = json.loads(probe["stdout"] or "[]")
        for run in self.history.runs_by_channel[probe["channel"]]:
            events = run.list_events("registered")
            registered = {e["show"] for e in events if e["time"] < probe["start_time"]}
            if probe["exit_code"] == 0:
                omitted = registered - {show["id"] for show in shows}
                self.require(not omitted, SAFETY, "list is complete", probe, omitted)
            own = [show for show in shows if run.has_show(show["id"])]
            if probe["is_final"] and run.list_saved() and not run.state.endswith("thief"):
                self.require(bool(own), SAFETY, "saved show is listed", probe, run.index)
            if len(own) == 1 and own[0]["state"] == "closed" and len(events) == 1:
                later = [s for s in run.list_saved() if s.sequence > own[0]["last_sequence"]]
                self.require(not later, SAFETY, "close is true", probe, own, later)

    def list_requested(self, probe: Record, extents: list[Extent]) -> list[Segment]:
        """Returns the segments that a fetch asks for, including those that are saved later."""
        saved = self.history.list_saved(probe["channel"])
        if probe["kind"] == "fetch_range":
            return [s for s in saved if probe["span"][0] <= s.sequence <= probe["span"][1]]
        return self.list_show_segments(probe, extents)

    def list_show_segments(self, probe: Record, extents: list[Extent]) -> list[Segment]:
        """Returns all saved segments of the shows of which `extents` has any."""
        saved = self.history.list_saved(probe["channel"])
        shows = {self.history.find_show(segment) for segment in saved if segment.is_in(extents)}
        return [segment for segment in saved if self.history.find_show(segment) in shows]

    def check_fetch(self, probe: Record) -> None:
        exit_code, start_time = probe["exit_code"], probe["start_time"]
        self.require(exit_code is not None, TIMELINESS, "command returns", probe)
        self.check_mark(probe["channel"], "are disputed" in probe["message"], probe["name"])
        has_output = "verify" in probe
        self.require(has_output == (exit_code in (0, 4)), SAFETY, "output iff 0 or 4", probe)
        extents = probe["verify"]["extents"] if has_output else []
        ranges = [(int(a), int(b), text) for a, b, text in NAMED_RANGE.findall(probe["message"])]
        for segment in self.history.list_saved(probe["channel"]):
            texts = [text for first, last, text in ranges if first <= segment.sequence <= last]
            is_saved = segment.save_time < start_time
            for text in texts:
                is_denied = bool(DENIAL.search(text)) and (is_saved or "registered" not in text)
                if "revoked key" in text and is_saved:
                    is_denied = not self.history.may_be_revoked(segment.run, probe)
                is_denied |= "unreachable" in text and probe["is_final"]
                # Nothing can state what a killed publisher signed before its first receipt.
                is_unknown = not is_saved and not segment.run.is_registered(start_time)
                is_unknown &= segment.run.exit_time < probe["time"]
                severity = Severity.ACCEPTED if is_unknown else SAFETY
                self.require(not is_denied, severity, "reason is true", probe, segment, text)
                is_playable = is_saved and not self.history.may_be_revoked(segment.run, probe)
                if is_playable and probe["is_final"]:
                    self.require(False, SAFETY, "saved is fetched", probe, segment, text)
        if not has_output:
            return
        self.require(probe["verify"]["exit_code"] in (0, 4), SAFETY, "verifies", probe["verify"])
        self.check_bytes(probe, extents)
        absent = [s for s in self.list_requested(probe, extents) if not s.is_in(extents)]
        unnamed = [s for s in absent if not any(a <= s.sequence <= b for a, b, _ in ranges)]
        if exit_code == 0:
            self.findings.check_counts["confirmed fetch"] += 1
        is_open_ended = probe["kind"] != "fetch_range" and probe["complete"]["exit_code"] != 0
        omitted = [s for s in unnamed if s.save_time < start_time or not is_open_ended]
        omitted = [s for s in omitted if s.publish_time < start_time]
        self.require(not omitted, SAFETY, "omissions are named", probe, omitted)
        if probe["complete"]["exit_code"] == 0:
            lacking = [s for s in self.list_show_segments(probe, extents) if not s.is_in(extents)]
            self.require(not lacking, SAFETY, "complete is true", probe, lacking)
        if probe["kind"] == "fetch_last" and exit_code == 0:
            last = max((s.sequence for s in self.list_requested(probe, extents)), default=inf)
            newer = [
                s
                for s in self.history.list_saved(probe["channel"], start_time)
                if s.sequence > last and s.run.index not in {run for run, _, _ in extents}
                if not self.history.may_be_revoked(s.run, probe)
            ]
            is_excused = all(self.history.is_unregistered(s.run, probe) for s in newer)
            severity = Severity.ACCEPTED if is_excused else SAFETY
            self.require(not newer, severity, "last show is newest", probe, newer)

    def check_viewer(self, probe: Record) -> None:
        events, extents = self.history.load_events(probe["name"]), probe["extents"]
        self.check_bytes(probe, extents)
        self.check_mark(
            probe["channel"], any(e["event"] == "conflict" for e in events), probe["name"]
        )
        if probe["is_final"]:
            self.require(probe["exit_code"] is not None, TIMELINESS, "command returns", probe)
        self.require(probe["exit_code"] in (0, 4, None), TIMELINESS, "viewer exit", probe)
        plays = [event["sequence"] for event in events if event["event"] == "play"]
        gaps = [event for event in events if event["event"] == "gap"]
        first = probe["span"][0] if probe["kind"] == "rewind" else min(plays, default=inf) + 1
        last = max(plays, default=0) - 1
        live_time = min((e["time"] for e in events if e.get("state") == "live"), default=inf)
        played_shows = {self.history.find_show(s) for s in self.list_show_segments(probe, extents)}
        for segment in self.history.list_saved(probe["channel"]):
            is_due = segment.sequence <= last
            if probe["exit_code"] == 0:
                is_due |= (
                    probe["kind"] == "rewind"
                    and segment.save_time < probe["start_time"]
                    and not self.history.may_be_revoked(segment.run, probe)
                    and not self.history.is_unregistered(segment.run, probe)
                )
                is_due |= self.history.find_show(segment) in played_shows
            if segment.sequence < first or not is_due:
                continue
            self.findings.check_counts["saved segment is due at a viewer"] += 1
            if not segment.is_in(extents):
                self.check_gap(probe, segment, gaps, live_time)

    def check_gap(
        self, probe: Record, segment: Segment, gaps: list[Record], live_time: float
    ) -> None:
        """Judges a viewer that has passed `segment` without playing it."""
        gaps = [g for g in gaps if g["first_sequence"] <= segment.sequence <= g["last_sequence"]]
        self.require(bool(gaps), SAFETY, "gap is declared", probe, segment)
        if not gaps:
            return
        reason, is_saved = gaps[-1]["reason"], segment.save_time < gaps[-1]["time"]
        detail = (segment, reason, f"saved {segment.save_time - gaps[-1]['time']:+.1f} s from gap")
        if reason in ("revoked", "unknown") and self.history.may_be_revoked(segment.run, probe):
            return
        # A pipe that has reached the live edge skips to stay there.
        is_pipe = not probe["is_lossless"]
        if is_pipe and gaps[-1]["time"] >= live_time:
            return
        if reason not in ("unknown", "unavailable"):
            is_withdrawn = reason == "restart" and probe["exit_code"] != 0
            self.require(is_withdrawn, SAFETY, "gap reason is true", probe, *detail)
        elif is_saved:
            self.require(False, TIMELINESS, "no gap over saved video", probe, *detail)
        else:
            self.require(probe["exit_code"] != 0, SAFETY, "exit 0 is whole", probe, *detail)

    def check_history(self) -> None:
        history, findings = self.history, self.findings
        findings.require(bool(history.list_records("end")), Severity.VOID, "complete history", "")
        for record in history.list_records("relay_exit", "run_timeout"):
            findings.require(False, TIMELINESS, record["kind"], record)
        for record in history.list_records("leave"):
            findings.require(record["exit_code"] == 0, TIMELINESS, "relay leaves", record)
        for run in history.runs.values():
            self.check_run(run)
        checks = {"status": self.check_status, "shows": self.check_shows}
        checks |= dict.fromkeys(["fetch_last", "fetch_show", "fetch_range"], self.check_fetch)
        checks |= dict.fromkeys(["file", "rewind"], self.check_viewer)
        for probe in history.list_records(*checks):
            findings.check_counts[f"({probe['kind']})"] += 1
            checks[probe["kind"]](probe)
            self.check_success(probe)
        check_directory(history, findings)


def report_run(directory: Path) -> int:
    """Prints the report and returns the exit code."""
    checker = Checker(History(directory))
    checker.check_history()
    print(checker.findings.format_report())
    return 0 if checker.findings.has_passed() else 1
