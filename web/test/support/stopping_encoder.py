"""Sends 10 s with two video tracks to the RTMP URL in argument 1.

The larger one is the second, and stops after 2 s.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "tests/known_issues"))
from media_harness import RtmpEncoder, encode_tags, mark_frames, merge_tags

main_tags = encode_tags(10, "128x72", 210)
larger_tags = mark_frames(encode_tags(2, "160x90", 210), track_id=1)
encoder = RtmpEncoder(sys.argv[1], merge_tags(main_tags, larger_tags))
encoder.join()
sys.exit(encoder.error)
