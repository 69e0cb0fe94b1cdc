"""Corrupts a valid history in one way at a time, and expects the matching check to fail."""

import unittest
from collections.abc import Callable
from typing import Any

from audit import payload
from audit.check import check_history
from audit.history import History, Record
from audit.plan import Action, Plan, Relay

START_TIME = 1000
FRAME_SIZE = 100
PART_SIZE = 50 * FRAME_SIZE
Corruption = Callable[[list[Record]], object]


def compute_part_digest(source: str, index: int, part_count: int = 1) -> str:
    content = payload.generate_range(source, index * PART_SIZE, part_count * PART_SIZE, FRAME_SIZE)
    return payload.compute_digest(content)


def build_plan() -> Plan:
    """Channel `calm` has no fault. A thief forks `forked` at 10 s, and is revoked at 25 s."""
    relays = [Relay(f"relay{index}", f"host{index}", "", False, str(index)) for index in range(3)]
    actions = [
        Action(0, "client", "publish", "streamer", "calm", 40),
        Action(0, "client", "watch", "viewer", "calm", 50),
        Action(20, "client", "watch", "rewinder", "calm", 45, span=[0]),
        Action(20, "client", "fetch", "fetcher", "calm", span=[0, 4]),
        Action(0, "client", "publish", "owner", "forked", 1),
        Action(10, "client", "publish", "thief", "forked", 11, label="thief"),
        Action(0, "client", "watch", "witness", "forked", 45),
        Action(22, "client", "status", "marked", "forked", label="compromised"),
        Action(25, "client", "revoke", "revoker", "forked"),
        Action(36, "client", "status", "floor", "forked", label="revoked"),
    ]
    return Plan("test", relays, ["client"], 0, bitrate=40_000, actions=actions)


def build_record(time: float, name: str, event: str, **fields: Any) -> Record:
    return {"time": time, "name": name, "event": event, **fields}


def build_records() -> list[Record]:
    records = [build_record(a.time, a.name, "action", kind=a.kind) for a in build_plan().actions]
    receipts = [{"relay": str(index)} for index in range(3)]
    for source, first, count in (("streamer", 0, 40), ("owner", 0, 1), ("thief", 10, 1)):
        for index in range(count):
            time = first + index + 1
            part = {"sequence": START_TIME + first + index, "part": 0, "length": PART_SIZE}
            digest = compute_part_digest(source, index)
            records.append(build_record(time, source, "published", **part))
            records.append(build_record(time, source, "saved", receipts=receipts, **part))
            if source == "streamer":
                records.append(build_record(time, "viewer", "play", digest=digest, **part))
                records.append(
                    build_record(max(20, time), "rewinder", "play", digest=digest, **part)
                )
        records.append(build_record(first + count, source, "input_end", length=count * PART_SIZE))
        records.append(build_record(first + count, source, "exit", exit_code=0))
    return [
        *records,
        build_record(0, "client", "recorder_start", start_time=START_TIME),
        build_record(1, "viewer", "state", state="live"),
        build_record(40, "viewer", "state", state="ended"),
        build_record(40, "viewer", "exit", exit_code=0, extra_length=0),
        build_record(21, "fetcher", "fetch", exit_code=0),
        build_record(
            21, "fetcher", "verify", exit_code=0, digest=compute_part_digest("streamer", 0, 5)
        ),
        build_record(11, "witness", "conflict"),
        build_record(11, "witness", "state", state="compromised"),
        build_record(22, "marked", "status", status={"state": "compromised"}),
        build_record(22, "marked", "proof", exit_code=0),
        build_record(25, "revoker", "revoke", exit_code=0),
        build_record(26, "witness", "revocation"),
        build_record(36, "floor", "status", status={"revocation_floor": 1}),
        build_record(45, "client", "recorder_end"),
    ]


def list_failed_checks(records: list[Record]) -> set[str]:
    history = History(build_plan(), sorted(records, key=lambda record: record["time"]))
    return {check for _, check in check_history(history).failures}


def update_record(name: str, event: str, index: int = 0, /, **fields: Any) -> Corruption:
    def corrupt(records: list[Record]) -> None:
        [r for r in records if (r["name"], r["event"]) == (name, event)][index].update(fields)

    return corrupt


def delete_record(name: str, event: str, index: int = 0) -> Corruption:
    return update_record(name, event, index, event="deleted")


def insert_record(time: float, name: str, event: str, **fields: Any) -> Corruption:
    return lambda records: records.append(build_record(time, name, event, **fields))


def insert_thief_play(time: float) -> Corruption:
    position = {"sequence": START_TIME + 10, "part": 0}
    digest = compute_part_digest("thief", 0)
    return insert_record(time, "witness", "play", length=PART_SIZE, digest=digest, **position)


CORRUPTIONS: list[tuple[str, Corruption]] = [
    ("bytes", update_record("viewer", "play", 5, digest=compute_part_digest("thief", 5))),
    ("bytes", update_record("viewer", "exit", extra_length=1)),
    ("viewer exit", update_record("viewer", "exit", exit_code=1)),
    ("viewer exit", update_record("viewer", "exit", exit_code=4)),
    ("signed end", insert_record(20, "viewer", "state", state="ended")),
    ("order", delete_record("viewer", "play", 5)),
    ("order", update_record("viewer", "play", 5, time=7.5)),
    ("continuity", delete_record("viewer", "play", 5)),
    ("gap bound", insert_record(40, "viewer", "gap", first_sequence=1040, last_sequence=1050)),
    ("lag", update_record("viewer", "play", 5, time=10.2)),
    ("lag", insert_record(45.5, "viewer", "state", state="live")),
    ("live with a path", update_record("viewer", "state", time=6)),
    ("rewind", delete_record("rewinder", "play")),
    ("revocation soundness", insert_record(20, "viewer", "revocation")),
    ("revocation time", update_record("witness", "revocation", time=35.5)),
    ("revoked play", insert_thief_play(27)),
    ("marked play", insert_thief_play(12)),
    ("mark soundness", insert_record(20, "viewer", "conflict")),
    ("proof time", update_record("witness", "state", time=21.5)),
    ("proof verifies", update_record("marked", "proof", exit_code=3)),
    ("status state", update_record("marked", "status", status={"state": "live"})),
    ("status answers", update_record("marked", "status", status={})),
    ("relay floor", update_record("floor", "status", status={"revocation_floor": 0})),
    ("receipts", update_record("streamer", "saved", receipts=[{"relay": "0"}] * 3)),
    ("save time", update_record("streamer", "saved", time=11.5)),
    ("exit 0 means saved", delete_record("streamer", "saved", 39)),
    ("publisher starts", delete_record("thief", "published")),
    ("saved is fetched", update_record("fetcher", "fetch", exit_code=1)),
    ("fetch time", update_record("fetcher", "fetch", time=30.5)),
    (
        "fetched bytes",
        update_record("fetcher", "verify", digest=compute_part_digest("streamer", 0, 4)),
    ),
    ("command returns", update_record("revoker", "revoke", exit_code=1)),
    ("relay exit", insert_record(20, "relay0", "exit", exit_code=101)),
    ("complete history", delete_record("client", "recorder_end")),
]


class CheckTest(unittest.TestCase):
    def test_valid_history_passes(self) -> None:
        self.assertEqual(list_failed_checks(build_records()), set())

    def test_each_corruption_fails_its_check(self) -> None:
        for index, (check, corrupt) in enumerate(CORRUPTIONS):
            with self.subTest(index=index, check=check):
                records = build_records()
                corrupt(records)
                self.assertIn(check, list_failed_checks(records))
