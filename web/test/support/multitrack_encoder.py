"""Sends the FLV files from argument 2 on to the RTMP URL in argument 1, as one stream.

The first is the main track. Of the others it sends the video, as Enhanced RTMP tracks.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "tests/known_issues"))
from media_harness import RtmpEncoder, mark_frames, merge_tags, parse_flv

tracks = [
    mark_frames(parse_flv(Path(name).read_bytes()), track_id=index)
    for index, name in enumerate(sys.argv[2:])
]
encoder = RtmpEncoder(sys.argv[1], merge_tags(*tracks))
encoder.join()
sys.exit(encoder.error)
