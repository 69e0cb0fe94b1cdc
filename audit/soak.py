"""Runs a local cluster for longer than retention: python3 -m audit.soak GUST OUTPUT_DIRECTORY.

Exits 0 if every byte that a viewer played or a fetch returned is the byte that was published.
`samples.jsonl` has each relay's memory and disk use over time.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter, deque
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.payload import FRAME_INTERVAL_S, compute_frame_size, generate_frame, generate_range

RELAY_COUNT = 30
BITRATES = {"large": 300_000, "medium": 100_000, "small": 30_000}
RETENTION_S = 7200
DISK_LOSS_TIMES_S = (180, 480)
SHORT_SESSION_COUNT = 12
STEP_INTERVAL_S = 5
SAMPLE_INTERVAL_S = 60
FETCH_INTERVAL_S = 900


@dataclass
class Channel:
    name: str
    channel_id: str
    frame_size: int


class Soak:
    def __init__(self, gust: Path, directory: Path) -> None:
        self.gust = gust
        self.directory = directory
        self.processes: list[subprocess.Popen[bytes]] = []
        self.relays: list[dict[str, Any]] = []
        self.start_time = time.monotonic()
        self.failure_count = 0
        self.environment = os.environ | {
            "GUST_NETWORK": str(directory / "cluster/network.toml"),
            "GUST_STATE_DIRECTORY": str(directory / "state"),
        }

    def start_gust(self, command_line: str, **options: Any) -> subprocess.Popen[bytes]:
        with (self.directory / "clients.log").open("ab") as log:
            process = subprocess.Popen(
                [self.gust, *command_line.split()],
                cwd=self.directory,
                env=self.environment,
                stderr=log,
                **options,
            )
        self.processes = [*(other for other in self.processes if other.poll() is None), process]
        return process

    def run_gust(self, command_line: str) -> tuple[int, bytes]:
        process = self.start_gust(command_line, stdout=subprocess.PIPE)
        output = process.communicate()[0]
        return process.returncode, output

    def read_events(self, name: str) -> list[dict[str, Any]]:
        text = (self.directory / f"{name}.jsonl").read_text()
        return [json.loads(line) for line in text.split("\n")[:-1]]

    def report_check(self, is_passed: bool, description: str) -> None:
        self.failure_count += not is_passed
        elapsed_s = time.monotonic() - self.start_time
        print(f"{elapsed_s:6.0f} s {'ok' if is_passed else 'FAILED'}: {description}", flush=True)

    def start_cluster(self) -> None:
        command_line = f"cluster up --relays {RELAY_COUNT} --domains 10 --directory cluster"
        self.start_gust(command_line)
        path = self.directory / "cluster/cluster.json"
        while not path.exists():
            time.sleep(0.5)
        self.relays = json.loads(path.read_text())["relays"]

    def start_channel(self, name: str, bitrate: int) -> Channel:
        channel_id = self.run_gust(f"key generate --output {name}.key")[1].decode().strip()
        channel = Channel(name, channel_id, compute_frame_size(bitrate))
        self.start_gust(f"watch {channel_id} --output {name}.played --events {name}.watch.jsonl")
        time.sleep(1)
        command_line = f"publish --identity {name}.key --input - --events {name}.publish.jsonl"
        publisher = self.start_gust(command_line, stdin=subprocess.PIPE, bufsize=0)
        threading.Thread(target=write_frames, args=(publisher, channel), daemon=True).start()
        return channel

    def erase_largest_relay(self) -> None:
        relay = max(self.relays, key=measure_disk_bytes)
        os.kill(relay["pid"], signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(relay["data_directory"])
        relay["pid"] = self.start_gust(f"relay run --config {relay['config']}").pid

    def write_sample(self) -> None:
        sample = {
            "elapsed_s": round(time.monotonic() - self.start_time),
            "disk_bytes": [measure_disk_bytes(relay) for relay in self.relays],
            "memory_bytes": [measure_memory_bytes(relay["pid"]) for relay in self.relays],
        }
        with (self.directory / "samples.jsonl").open("a") as file:
            print(json.dumps(sample), file=file)

    def generate_published(self, channel: Channel, first: tuple[int, int], last: int) -> bytes:
        """Returns the payload from (sequence, part) `first` to the end of sequence `last`."""
        events = self.read_events(f"{channel.name}.publish")
        parts = [event for event in events if event["event"] == "published"]
        offset = sum(part["length"] for part in parts if (part["sequence"], part["part"]) < first)
        end = sum(part["length"] for part in parts if part["sequence"] <= last)
        return generate_range(channel.name, offset, end - offset, channel.frame_size)

    def check_fetch(self, channel: Channel) -> None:
        """Fetches every segment that was saved within retention."""
        events = self.read_events(f"{channel.name}.publish")
        cutoff_ms = (time.time() - RETENTION_S) * 1000
        saved = [
            e["sequence"] for e in events if e["event"] == "saved" and e["time_ms"] > cutoff_ms
        ]
        first, last = min(saved), max(saved)
        start_time = time.monotonic()
        exit_code, _ = self.run_gust(
            f"fetch {channel.channel_id} --from {first} --to {last} --output fetched.gust"
        )
        duration_s = time.monotonic() - start_time
        _, payload = self.run_gust(f"verify fetched.gust --channel {channel.channel_id} --output -")
        self.report_check(
            exit_code == 0 and payload == self.generate_published(channel, (first, 0), last),
            f"{channel.name}: fetch of {last - first + 1} sequences, {len(payload)} bytes,"
            f" exit code {exit_code} after {duration_s:.1f} s",
        )

    def check_viewer(self, channel: Channel) -> None:
        played = (self.directory / f"{channel.name}.played").read_bytes()
        events = self.read_events(f"{channel.name}.watch")
        plays = [event for event in events if event["event"] == "play"]
        first = (plays[0]["sequence"], plays[0]["part"])
        published = self.generate_published(channel, first, plays[-1]["sequence"])
        counts = Counter(event.get("state", event["event"]) for event in events)
        self.report_check(
            published.startswith(played) and time.time() - plays[-1]["time_ms"] / 1000 < 10,
            f"{channel.name}: the viewer played {len(played)} bytes; events: {dict(counts)}",
        )

    def run_workload(self, duration_s: int) -> None:
        self.start_cluster()
        channels = [self.start_channel(name, bitrate) for name, bitrate in BITRATES.items()]
        short_sessions: deque[subprocess.Popen[bytes]] = deque()
        self.start_time = time.monotonic()
        for step, elapsed_s in enumerate(range(STEP_INTERVAL_S, duration_s + 1, STEP_INTERVAL_S)):
            time.sleep(max(0, self.start_time + elapsed_s - time.monotonic()))
            channel_id = channels[step % len(channels)].channel_id
            short_sessions.append(self.start_gust(f"watch {channel_id}", stdout=subprocess.DEVNULL))
            if len(short_sessions) > SHORT_SESSION_COUNT:
                short_sessions.popleft().terminate()
            if elapsed_s in DISK_LOSS_TIMES_S:
                self.erase_largest_relay()
            if elapsed_s % SAMPLE_INTERVAL_S == 0:
                self.write_sample()
            if elapsed_s % FETCH_INTERVAL_S == 0 or elapsed_s + STEP_INTERVAL_S > duration_s:
                for channel in channels:
                    self.check_fetch(channel)
                    self.check_viewer(channel)


def write_frames(publisher: subprocess.Popen[bytes], channel: Channel) -> None:
    assert publisher.stdin
    start_time, index = time.monotonic(), 0
    while publisher.poll() is None:
        publisher.stdin.write(generate_frame(channel.name, index, channel.frame_size))
        index += 1
        time.sleep(max(0, start_time + index * FRAME_INTERVAL_S - time.monotonic()))


def measure_disk_bytes(relay: dict[str, Any]) -> int:
    command = ["du", "--summarize", "--block-size=1", relay["data_directory"]]
    return int(subprocess.run(command, capture_output=True, check=False).stdout.split()[0])


def measure_memory_bytes(process_id: int) -> int:
    resident_pages = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return resident_pages * os.sysconf("SC_PAGE_SIZE")


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit.soak", description=__doc__)
    parser.add_argument("gust", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--duration-s", type=int, default=7800)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True)
    soak = Soak(arguments.gust.resolve(), arguments.output_directory.resolve())
    try:
        soak.run_workload(arguments.duration_s)
    finally:
        for process in soak.processes:
            process.terminate()
    return int(soak.failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
