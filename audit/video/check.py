"""Compares the pictures that each output decodes to with the source clip."""

import json
import re
from collections import defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from audit.findings import Findings, Severity
from audit.shows.history import Record, load_lines
from audit.video.clips import (
    FRAME_RATE,
    INDEX_BIT_COUNT,
    UNKNOWN_FRAME,
    hash_frames,
    identify_frames,
    list_missing,
)

SAFETY, TIMELINESS = Severity.SAFETY, Severity.TIMELINESS
LAG_LIMIT_S = 5.1
FREEZE_TIME_S = 1
RECOVERY_LIMIT_S = 5 + 2  # and up to two keyframe intervals
OUTAGES = ("kill_all", "pause_all", "partition")
LOSS_WARNING = re.compile(r"(\S+Z) +WARN .*(?:video was lost|dropped)")
NATIVE_VIEWER_COUNT = 3


class ChannelChecker:
    def __init__(self, directory: Path, name: str, findings: Findings) -> None:
        self.directory, self.name, self.findings = directory, name, findings
        records = load_lines(directory / "history.jsonl")
        self.records = [record for record in records if record.get("channel", name) == name]
        self.source_hashes = hash_frames(directory / f"{name}.clip.mp4")
        self.encoders = self.list_records("encoder")
        self.start_time = self.encoders[0]["start_time"]

    def list_records(self, *kinds: str) -> list[Record]:
        return [record for record in self.records if record["kind"] in kinds]

    def load_events(self, name: str, *kinds: str) -> list[Record]:
        events = load_lines(self.directory / f"{name}.events")
        return [e | {"time": e["time_ms"] / 1000} for e in events if e["event"] in kinds]

    def get_capture_time(self, index: int) -> float:
        return float(self.start_time + index / FRAME_RATE)

    def is_calm(self, time: float) -> bool:
        """Returns whether the encoder had been sending, and reaching viewers, for long enough."""
        faults = self.list_records("story")
        faults += [fault for fault in self.list_records("fault") if fault["name"] in OUTAGES]
        return any(
            encoder["start_time"] + RECOVERY_LIMIT_S < time < encoder["time"] - 6
            for encoder in self.encoders
        ) and not any(f["start_time"] < time < f["time"] + RECOVERY_LIMIT_S for f in faults)

    def check_output(self, kind: str, suffix: str) -> list[int]:
        frames = identify_frames(self.directory / f"{self.name}.{suffix}", self.source_hashes)
        self.findings.check_counts["(pictures)"] += len(frames)
        self.findings.require(bool(frames), TIMELINESS, "output has video", (self.name, kind))
        pairs = list(pairwise([UNKNOWN_FRAME, *frames]))
        damaged = [(a, frames.count(UNKNOWN_FRAME)) for a, b in pairs if b == UNKNOWN_FRAME != a]
        detail = (self.name, kind, damaged)
        self.findings.require(UNKNOWN_FRAME not in frames, SAFETY, "pictures", detail)
        reversals = [(a, b) for a, b in pairs if UNKNOWN_FRAME < b <= a]
        self.findings.require(not reversals, SAFETY, "order", (self.name, kind, reversals))
        return frames

    def check_recording(self, frames: list[int]) -> None:
        """A picture may be missing only around a failure of the encoder, or with a warning."""
        logs = [(self.directory / f"{r['name']}.log").read_text() for r in self.list_records("run")]
        warning_times = [
            datetime.fromisoformat(text).timestamp() for text in LOSS_WARNING.findall("".join(logs))
        ]
        self.findings.samples["pictures in the recording, %"].append(
            100 * len(frames) / len(self.source_hashes)
        )
        for missing in list_missing(frames, 0, len(self.source_hashes)):
            start, end = map(self.get_capture_time, (missing.start, missing.stop))
            has_failed = any(e["exit_code"] and start < e["time"] < end + 1 for e in self.encoders)
            # A publisher warns once for each connection of the encoder.
            connection_time = max(
                e["start_time"] for e in self.encoders if e["start_time"] <= start
            )
            has_warning = any(connection_time < time < end + 12 for time in warning_times)
            detail = (self.name, missing, f"at {start:.1f}")
            self.findings.require(has_failed or has_warning, SAFETY, "loss is reported", detail)
            # RTMP and SRT outlast the outages of this run, or else their encoder fails.
            is_lossy = self.name.startswith("whip")
            self.findings.require(has_failed or is_lossy, SAFETY, "input is whole", detail)

    def check_viewer(self, kind: str, frames: list[int], recorded: list[int]) -> None:
        """Each stretch of saved pictures that a viewer lacks needs a gap."""
        gaps = self.load_events(f"{self.name}.{kind}", "gap")
        saved = set(recorded)
        end = len(self.source_hashes) if kind != "hls" else max(frames, default=0)
        for missing in list_missing(frames, frames[0] if frames else end, end):
            if lacking := saved.intersection(missing):
                start, stop = map(self.get_capture_time, (missing.start, missing.stop))
                is_declared = any(
                    gap["first_sequence"] < stop + 10 and start - 3 < gap["last_sequence"]
                    for gap in gaps
                )
                detail = (self.name, kind, missing, len(lacking), f"at {start:.1f}")
                self.findings.require(is_declared, SAFETY, "gap is declared", detail)
                self.findings.require(kind != "file", TIMELINESS, "file is whole", detail)

    def check_browser(self, channel_index: int) -> None:
        path = self.directory / f"{self.name}.browser.log"
        if not path.exists():
            return
        samples = [json.loads(text) for text in re.findall(r"sample ({.*?})", path.read_text())]
        self.findings.require(bool(samples), Severity.VOID, "browser runs", self.name)
        previous_index = 0
        lags_by_encoder: dict[int, list[tuple[float, Record]]] = defaultdict(list)
        for previous, sample in pairwise(samples):
            # After a freeze of the page, the recorder's timer can run before the player's.
            if sample["time"] - previous["time"] > FREEZE_TIME_S:
                continue
            detail = (self.name, sample)
            if self.is_calm(sample["time"]):
                is_live = sample["state"] == "live"
                self.findings.require(is_live, TIMELINESS, "browser is live with a path", detail)
            if sample["state"] != "live":
                continue
            owner, index = divmod(sample["code"] or 0, 1 << INDEX_BIT_COUNT)
            is_next = owner == channel_index and index >= previous_index
            self.findings.require(is_next, SAFETY, "browser order", detail)
            previous_index, lag = index, sample["time"] - self.get_capture_time(index)
            encoder_index = sum(e["offset_s"] * FRAME_RATE <= index for e in self.encoders)
            lags_by_encoder[encoder_index].append((lag, sample))
        # An encoder's clock starts after its handshake, so its lowest lag counts as zero.
        for lags in lags_by_encoder.values():
            min_lag = min(lag for lag, _ in lags)
            for lag, sample in lags:
                is_fresh = lag - min_lag <= LAG_LIMIT_S
                self.findings.require(is_fresh, SAFETY, "browser lag", (lag - min_lag, sample))
                self.findings.samples["lag of a live picture, s"].append(lag - min_lag)

    def check_audience(self) -> None:
        has_browser = (self.directory / f"{self.name}.browser.log").exists()
        for probe in self.list_records("status"):
            estimate = json.loads(probe["stdout"] or "{}").get("viewer_count")
            if estimate is not None and self.is_calm(probe["start_time"]):
                ratio = estimate / (NATIVE_VIEWER_COUNT + has_browser)
                self.findings.samples["audience estimate over truth"].append(ratio)

    def check_channel(self, channel_index: int) -> None:
        is_killed = any(story["name"] == "kill" for story in self.list_records("story"))
        for record in self.list_records("exit", "fetch"):
            # A killed publisher's last parts can be unknown to a viewer.
            is_expected = record["exit_code"] in ((0, 4) if is_killed else (0,))
            self.findings.require(is_expected, TIMELINESS, "exit code", record)
        recorded = self.check_output("fetch", "fetch.mp4")
        self.check_recording(recorded)
        for kind, suffix in {"file": "file.mp4", "pipe": "pipe.stdout", "hls": "hls.h264"}.items():
            self.check_viewer(kind, self.check_output(kind, suffix), recorded)
        self.check_browser(channel_index)
        self.check_audience()


def report_run(directory: Path) -> int:
    """Prints the report and returns the exit code."""
    findings = Findings()
    records = {record["kind"]: record for record in load_lines(directory / "history.jsonl")}
    findings.require("end" in records, Severity.VOID, "complete history", "")
    findings.require(
        "relay_exit" not in records, TIMELINESS, "relay_exit", records.get("relay_exit")
    )
    for index, name in enumerate(records["start"]["channels"]):
        ChannelChecker(directory, name, findings).check_channel(index)
    print(findings.format_report())
    return 0 if findings.has_passed() else 1
