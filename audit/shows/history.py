"""A recorded run: what each publisher signed and saved, and when faults were active."""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Any

from audit.shows.words import Extent

Record = dict[str, Any]
RECOVERY_TIME_S = 10
FIFTH_FAULTS = (
    "kill_fifth",
    "pause_fifth",
    "isolate_fifth",
    "erase",
    "restore",
    "replace",
    "damage",
)


@dataclass
class Segment:
    run: "Run"
    sequence: int
    start: int
    end: int
    publish_time: float
    save_time: float = inf
    # A later run may save only the parts that the killed one had spooled.
    may_be_shortened: bool = False

    def is_in(self, extents: list[Extent]) -> bool:
        end = self.start + 1 if self.may_be_shortened else self.end
        return any(r == self.run.index and a <= self.start and end <= b for r, a, b in extents)

    def __repr__(self) -> str:
        return f"run{self.run.index}:{self.sequence}"


@dataclass
class Run:
    index: int
    channel: str
    state: str
    is_exported: bool
    start_time: float
    events: list[Record]
    is_listed: bool = False
    input_end_time: float = inf
    input_length: int | None = None
    exit_time: float = inf
    exit_code: int | None = None
    segments: dict[int, Segment] = field(default_factory=dict)

    def list_events(self, name: str) -> list[Record]:
        return [event for event in self.events if event["event"] == name]

    def list_saved(self, time: float = inf) -> list[Segment]:
        return [s for s in self.segments.values() if s.save_time < time and s.end > s.start]

    def is_registered(self, time: float) -> bool:
        return any(event["time"] < time for event in self.list_events("registered"))

    def has_show(self, show_id: str) -> bool:
        return int(show_id.partition("-")[0]) in self.segments


def load_lines(path: Path) -> list[Record]:
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


class History:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.records = load_lines(directory / "history.jsonl")
        self.runs: dict[int, Run] = {}
        self.runs_by_channel: dict[str, list[Run]] = defaultdict(list)
        for record in self.list_records("run"):
            self.add_run(record)
        for record in self.list_records("input_end"):
            run = self.runs[record["run"]]
            run.input_end_time, run.input_length = record["time"], record["length"]
        for record in self.list_records("run_exit"):
            run = self.runs[record["run"]]
            run.exit_time, run.exit_code = record["time"], record["exit_code"]

    def list_records(self, *kinds: str) -> list[Record]:
        return [record for record in self.records if record["kind"] in kinds]

    def load_events(self, name: str) -> list[Record]:
        events = load_lines(self.directory / f"{name}.events")
        return [event | {"time": event["time_ms"] / 1000} for event in events]

    def add_run(self, record: Record) -> None:
        events = self.load_events(record["name"])
        keys = ("run", "channel", "state", "is_exported", "time")
        index, channel, state, is_exported, start_time = (record[key] for key in keys)
        run = self.runs[index] = Run(index, channel, state, is_exported, start_time, events)
        run.is_listed = record["is_listed"]
        self.runs_by_channel[channel].append(run)
        offset = 0
        for event in run.list_events("published"):
            segment = Segment(run, event["sequence"], offset, offset, event["time"])
            offset += event["length"]
            run.segments.setdefault(event["sequence"], segment).end = offset
        for event in run.list_events("saved"):
            for signer in reversed(self.runs_by_channel[channel]):
                if state.startswith(signer.state) and event["sequence"] in signer.segments:
                    segment = signer.segments[event["sequence"]]
                    if event["time"] < segment.save_time:
                        segment.save_time = event["time"]
                        is_last = segment.sequence == max(signer.segments)
                        segment.may_be_shortened = signer is not run and is_last
                    break

    def list_saved(self, channel: str, time: float = inf) -> list[Segment]:
        return [s for run in self.runs_by_channel[channel] for s in run.list_saved(time)]

    def find_show(self, segment: Segment) -> tuple[int, int]:
        """A run begins another show after each other encoder that has published meanwhile."""
        runs = self.runs_by_channel[segment.run.channel]
        starts = [min(run.segments) for run in runs if run.segments]
        first = min(segment.run.segments)
        return segment.run.index, sum(first < start <= segment.sequence for start in starts)

    def list_shows(self, run: Run, time: float) -> set[tuple[int, int]]:
        """Returns the shows of which `run` had saved a segment before `time`."""
        return set(map(self.find_show, run.list_saved(time)))

    def is_calm(self, start_time: float, end_time: float) -> bool:
        """Returns whether no more than a fifth of the relays were gone or malicious."""
        is_honest = self.list_records("start")[0]["is_honest"]
        return not any(
            fault["start_time"] < end_time and start_time < fault["time"] + RECOVERY_TIME_S
            for fault in self.list_records("fault")
            if not (is_honest and fault["name"] in FIFTH_FAULTS)
        )

    def may_be_revoked(self, run: Run, probe: Record) -> bool:
        """At the end, the last run has vouched for all that its state directory lists."""
        if probe["is_final"] and self.runs_by_channel[run.channel][-1].state == run.state:
            return False
        return run.is_exported and any(
            record["channel"] == run.channel
            and run.start_time < record["start_time"] < probe["time"]
            for record in self.list_records("revoke")
        )

    def is_unregistered(self, run: Run, probe: Record) -> bool:
        """A show that began in a partition without a registration is unknown beyond it."""
        return not run.is_registered(probe["start_time"]) and any(
            fault["name"] == "partition"
            and fault["start_time"] - 2 < min(s.publish_time for s in run.segments.values())
            and probe["start_time"] < fault["time"] + RECOVERY_TIME_S
            for fault in self.list_records("fault")
        )

    def is_revoked_thief(self, run_index: int, probe: Record) -> bool:
        """Returns whether the run is a thief's, and its revocation had spread before `probe`."""
        run = self.runs[run_index]
        return run.state.endswith("thief") and any(
            (record["channel"], record["exit_code"]) == (run.channel, 0)
            and run.start_time < record["time"] < probe["start_time"] - RECOVERY_TIME_S
            for record in self.list_records("revoke")
        )

    def may_have_forked(self, channel: str) -> bool:
        """Two encoders that ran during a partition of the relays conflict by design."""
        return any(
            story["start_time"] < fault["time"] and fault["start_time"] < story["time"]
            for story in self.list_records("story")
            if (story["channel"], story["name"]) == (channel, "standby")
            for fault in self.list_records("fault")
            if fault["name"] == "partition"
        )
