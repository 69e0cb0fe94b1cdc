#!/usr/bin/env python3
"""Measures what each --part-duration costs, with real video on a local cluster of five relays.

The delay runs from writing a frame to the publisher's RTMP socket to reading it from the pipe of
`gust watch`. The overhead is what the viewers' sockets receive beyond the encoder's frames.

Usage: measure-parts.py GUST CLIP.flv DURATION...
"""

import json
import re
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO

VIEWER_COUNT = 10
WARMUP_SECONDS = 4
MEASURED_SECONDS = 12
AUDIO_TAG, VIDEO_TAG, COMMAND_TAG = 8, 9, 20
# The end of a frame identifies it. A keyframe gets its parameter sets in front.
SUFFIX_LENGTH = 12

Tag = tuple[int, int, bytes]


def read_tags(clip: Path) -> Iterator[Tag]:
    data, offset = clip.read_bytes(), 13
    while offset < len(data):
        length = int.from_bytes(data[offset + 1 : offset + 4])
        time_ms = int.from_bytes(data[offset + 4 : offset + 7])
        if data[offset] in (AUDIO_TAG, VIDEO_TAG):
            yield data[offset], time_ms, data[offset + 11 : offset + 11 + length]
        offset += length + 15


def send_message(encoder: socket.socket, kind: int, time_ms: int, body: bytes) -> None:
    header = b"\x03" + time_ms.to_bytes(3) + len(body).to_bytes(3) + bytes([kind, 1, 0, 0, 0])
    encoder.sendall(header + body)


def connect_encoder(port: int) -> socket.socket:
    def encode_string(text: str) -> bytes:
        return b"\x02" + len(text).to_bytes(2) + text.encode()

    encoder = socket.create_connection(("127.0.0.1", port))
    encoder.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    encoder.sendall(b"\x03" + bytes(1536))
    encoder.recv(3073, socket.MSG_WAITALL)
    encoder.sendall(bytes(1536))
    send_message(encoder, 1, 0, (0xFFFFFF).to_bytes(4))
    for name, arguments in [
        ("connect", b"\x03\0\x03app" + encode_string("live") + b"\0\0\x09"),
        ("createStream", b"\x05"),
        ("publish", b"\x05" + encode_string("key") + encode_string("live")),
    ]:
        body = encode_string(name) + b"\0" + struct.pack(">d", 1) + arguments
        send_message(encoder, COMMAND_TAG, 0, body)
    return encoder


def record_fragments(pipe: IO[bytes], fragments: list[tuple[float, bytes]]) -> None:
    while header := pipe.read(8):
        body = pipe.read(int.from_bytes(header[:4]) - 8)
        if header[4:] == b"mdat":
            fragments.append((time.monotonic(), body))


def read_cpu_seconds(pids: list[int]) -> float:
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def count_socket_bytes(pids: list[int], field: str) -> int:
    sockets = re.findall(r"pid=(\d+),.*\n(.*)", subprocess.getoutput("ss -tinpH"))
    lines = "".join(line for pid, line in sockets if int(pid) in pids)
    return sum(map(int, re.findall(field + r":(\d+)", lines)))


def measure_duration(gust: str, tags: list[Tag], duration: str, directory: Path) -> str:
    processes: list[subprocess.Popen[bytes]] = []

    def start_command(arguments: str, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        environment = {"HOME": str(directory), "GUST_NETWORK": "network.toml"}
        with (directory / f"{len(processes)}.log").open("w") as log:
            command = [gust, *arguments.split()]
            processes.append(
                subprocess.Popen(command, cwd=directory, env=environment, stdout=stdout, stderr=log)
            )
        return processes[-1]

    try:
        start_command("cluster up --relays 5 --domains 5 --directory .")
        while not (directory / "cluster.json").exists():
            time.sleep(0.1)
        relays = json.loads((directory / "cluster.json").read_text())["relays"]
        generator = start_command("key generate --output identity.key", subprocess.PIPE)
        channel = generator.communicate()[0].decode().strip()
        publisher = start_command(
            "publish --identity identity.key --rtmp 127.0.0.1:0 --stream-key key"
            f" --part-duration {duration}"
        )
        pattern = re.compile(r"rtmp://127.0.0.1:(\d+)")
        while not (match := pattern.search((directory / "2.log").read_text())):
            time.sleep(0.1)
        viewers = [start_command(f"watch {channel} --output -", subprocess.PIPE)]
        viewers += [start_command(f"watch {channel} --output -") for _ in range(VIEWER_COUNT - 1)]
        fragments: list[tuple[float, bytes]] = []
        threading.Thread(target=record_fragments, args=(viewers[0].stdout, fragments)).start()
        time.sleep(2)
        viewer_pids = [viewer.pid for viewer in viewers]

        def read_counters() -> list[float]:
            return [
                read_cpu_seconds([relay["pid"] for relay in relays]),
                read_cpu_seconds([publisher.pid]),
                read_cpu_seconds(viewer_pids) / VIEWER_COUNT,
                count_socket_bytes(viewer_pids, "bytes_received") / VIEWER_COUNT,
                count_socket_bytes([publisher.pid], "bytes_sent"),
            ]

        samples: list[list[float]] = []
        for seconds in (WARMUP_SECONDS, WARMUP_SECONDS + MEASURED_SECONDS):
            threading.Timer(seconds, lambda: samples.append(read_counters())).start()
        encoder, start, sent = connect_encoder(int(match[1])), time.monotonic(), []
        for kind, time_ms, body in tags:
            measured_ms = time_ms - 1000 * WARMUP_SECONDS
            if measured_ms > 1000 * (MEASURED_SECONDS + 1):
                break
            time.sleep(max(0, start + time_ms / 1000 - time.monotonic()))
            if 0 <= measured_ms < 1000 * MEASURED_SECONDS:
                sent.append((kind, time.monotonic(), body))
            send_message(encoder, kind, time_ms, body)
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait()

    columns = [f"{duration:>6}"]
    for expected_kind, name in [(VIDEO_TAG, "picture"), (AUDIO_TAG, "sound")]:
        delays_ms = []
        for kind, sent_at, body in sent:
            if kind == expected_kind:
                suffix = body[5:][-SUFFIX_LENGTH:]
                times = (at for at, data in fragments if at >= sent_at and suffix in data)
                delays_ms.append(1000 * (next(times, float("inf")) - sent_at))
        p99 = sorted(delays_ms)[len(delays_ms) * 99 // 100]
        columns.append(f"{name} p50 {statistics.median(delays_ms):.1f} p99 {p99:.1f} ms")
    relay, own, viewer, received, uploaded = (
        (last - first) / MEASURED_SECONDS for first, last in zip(*samples, strict=True)
    )
    rate = sum(len(body) for _, _, body in sent) / MEASURED_SECONDS
    part_count = sum(sent[0][1] <= at < sent[0][1] + MEASURED_SECONDS for at, _ in fragments)
    columns += [
        f"{part_count / MEASURED_SECONDS:.0f} parts/s of {rate / 125:.0f} kbit/s",
        f"overhead: viewer {received / rate - 1:.1%}, publisher {uploaded / rate - 1:.1%}",
        f"CPU ms/s: relays {relay * 1e3:.1f}, publisher {own * 1e3:.1f}, viewer {viewer * 1e3:.1f}",
    ]
    return " | ".join(columns)


def main() -> None:
    gust, clip, *durations = sys.argv[1:]
    tags = list(read_tags(Path(clip)))
    for duration in durations:
        with tempfile.TemporaryDirectory() as directory:
            gust_path = str(Path(gust).resolve())
            print(measure_duration(gust_path, tags, duration, Path(directory)), flush=True)


if __name__ == "__main__":
    main()
