"""The records of all hosts, and what they say was published."""

import json
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from audit import payload
from audit.plan import Action, Plan

Record = dict[str, Any]
Position = tuple[int, int]


@dataclass
class Part:
    """A `published` event, with the bytes and capture times that the input schedule gives it."""

    source: Action
    index: int
    position: Position
    offset: int
    length: int
    frame_size: int
    publish_time: float

    def generate_bytes(self) -> bytes:
        return payload.generate_range(self.source.name, self.offset, self.length, self.frame_size)

    @cached_property
    def digest(self) -> str:
        return payload.compute_digest(self.generate_bytes())

    def compute_capture_time(self, byte_index: int) -> float:
        frame_index = (self.offset + byte_index) // self.frame_size
        return self.source.time + frame_index * payload.FRAME_INTERVAL_S


def load_records(paths: list[Path]) -> list[Record]:
    return [json.loads(line) for path in paths for line in path.read_text().splitlines()]


def get_position(record: Record) -> Position:
    return record["sequence"], record["part"]


class History:
    def __init__(self, plan: Plan, records: list[Record]) -> None:
        self.plan = plan
        self.records = records
        self.records_by_name: dict[str, list[Record]] = defaultdict(list)
        for record in records:
            self.records_by_name[record["name"]].append(record)
        self.start_time: int = next(r["start_time"] for r in records if "start_time" in r)
        self.parts_by_source: dict[str, list[Part]] = defaultdict(list)
        self.parts_by_position: dict[tuple[str, Position], list[Part]] = defaultdict(list)
        frame_size = payload.compute_frame_size(plan.bitrate)
        for source in plan.list_actions("publish"):
            offset = 0
            for index, record in enumerate(self.list_events(source.name, "published")):
                position, length = get_position(record), record["length"]
                part = Part(source, index, position, offset, length, frame_size, record["time"])
                self.parts_by_source[source.name].append(part)
                self.parts_by_position[source.channel, position].append(part)
                offset += length

    def list_events(self, name: str, event: str) -> list[Record]:
        return [record for record in self.records_by_name[name] if record["event"] == event]

    def find_event_time(self, name: str, event: str) -> float:
        return min(
            (record["time"] for record in self.list_events(name, event)), default=float("inf")
        )

    def list_actions(self, kind: str, channel: str) -> list[Action]:
        return [action for action in self.plan.list_actions(kind) if action.channel == channel]

    def list_owners(self, channel: str) -> list[Action]:
        return [a for a in self.list_actions("publish", channel) if a.label != "thief"]

    def list_owner_parts(self, channel: str) -> list[Part]:
        owners = self.list_owners(channel)
        return [part for owner in owners for part in self.parts_by_source[owner.name]]

    def collect_saves(self, channel: str) -> dict[int, Record]:
        """Returns the owner's first `saved` event for each sequence."""
        owners = self.list_owners(channel)
        saves = [save for owner in owners for save in self.list_events(owner.name, "saved")]
        return {save["sequence"]: save for save in reversed(saves)}

    def find_part(self, channel: str, play: Record) -> Part | None:
        candidates = self.parts_by_position[channel, get_position(play)]
        return next((part for part in candidates if part.digest == play["digest"]), None)

    def list_session(self, viewer: Action) -> list[Record]:
        return [r for r in self.records_by_name[viewer.name] if r["time"] <= viewer.end_time]

    def find_connection_time(self, host: str, other_host: str, time: float) -> float:
        """Returns the end of an outage between the hosts within 10 s of `time`, or `time`."""
        for phase in self.plan.phases:
            is_total = phase.is_outage and not phase.channels and phase.name != "partition"
            if is_total and phase.time - 10 <= time < phase.end_time:
                return phase.end_time
        for partition in self.plan.list_actions("partition"):
            is_between = partition.host == host and other_host in partition.options
            if is_between and partition.time - 10 <= time < partition.end_time:
                return partition.end_time
        return time
