"""Reproducible input in which every frame names its source, index and capture offset."""

import hashlib
import re

FRAME_INTERVAL_S = 0.02
FRAME_HEADER = re.compile(rb"<audit ([\w./-]+) frame=(\d+) capture_ms=\d+>")


def compute_frame_size(bitrate: int) -> int:
    return round(bitrate * FRAME_INTERVAL_S / 8)


def generate_frame(source: str, index: int, frame_size: int) -> bytes:
    capture_ms = round(index * FRAME_INTERVAL_S * 1000)
    header = f"<audit {source} frame={index} capture_ms={capture_ms}>".encode()
    return header + hashlib.shake_128(header).digest(frame_size - len(header))


def generate_range(source: str, offset: int, length: int, frame_size: int) -> bytes:
    first_index, skipped = divmod(offset, frame_size)
    indexes = range(first_index, (offset + length - 1) // frame_size + 1)
    frames = b"".join(generate_frame(source, index, frame_size) for index in indexes)
    return frames[skipped : skipped + length]


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()[:24]


def list_frame_runs(payload: bytes) -> list[tuple[str, int, int]]:
    """Returns (source, first index, last index) for each run of consecutive frames."""
    runs: list[tuple[str, int, int]] = []
    for match in FRAME_HEADER.finditer(payload):
        source, index = match[1].decode(), int(match[2])
        if runs and runs[-1][0] == source and runs[-1][2] == index - 1:
            runs[-1] = (source, runs[-1][1], index)
        else:
            runs.append((source, index, index))
    return runs
