"""Source clips whose frames are all different, and the identification of decoded frames."""

import subprocess
from itertools import pairwise
from pathlib import Path

FRAME_RATE = 30
KEYFRAME_INTERVAL = 30
# The top rows hold 16 bits: the frame index, and above it the channel index.
INDEX_BIT_COUNT = 13
UNKNOWN_FRAME = -1


def encode_clip(path: Path, channel_index: int, duration_s: int, audio_codec: str) -> None:
    code = f"N+{channel_index << INDEX_BIT_COUNT}"
    graph = (
        f"color=s=16x2:r={FRAME_RATE},geq=lum='255*mod(floor(({code})/pow(2,X)),2)':cb=128:cr=128,"
        f"scale=320:16:flags=neighbor,setsar=1[code];testsrc2=s=320x164:r={FRAME_RATE}[picture];"
        "[code][picture]vstack,format=yuv420p;sine=r=48000"
    )
    options = (
        f"-t {duration_s} -c:v libx264 -preset ultrafast -b:v 500k -profile:v baseline"
        f" -g {KEYFRAME_INTERVAL} -sc_threshold 0 -threads 1 -c:a {audio_codec} -ac 2"
    )
    subprocess.run(
        ["ffmpeg", "-v", "error", "-filter_complex", graph, *options.split(), path], check=True
    )


def hash_frames(path: Path) -> list[str]:
    """Returns the hash of each decoded picture of `path`."""
    options = "-map 0:v:0 -fps_mode passthrough -f framemd5 -"
    command = ["ffmpeg", "-v", "quiet", "-threads", "1", "-i", str(path), *options.split()]
    lines = subprocess.run(command, capture_output=True, text=True).stdout.splitlines()
    return [line.split()[-1] for line in lines if not line.startswith("#")]


def identify_frames(path: Path, source_hashes: list[str]) -> list[int]:
    """Returns the source index of each picture of `path`, or `UNKNOWN_FRAME`."""
    indexes = {digest: index for index, digest in enumerate(source_hashes)}
    return [indexes.get(digest, UNKNOWN_FRAME) for digest in hash_frames(path)]


def list_missing(frames: list[int], first: int, end: int) -> list[range]:
    """Returns the maximal ranges from `first` to before `end` that `frames` lacks."""
    present = [first - 1, *sorted({index for index in frames if first <= index < end}), end]
    return [range(a + 1, b) for a, b in pairwise(present) if b > a + 1]
