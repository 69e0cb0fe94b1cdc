"""An RTMP encoder with real H.264 frames, each marked by an SEI message, and an HLS client."""
import json
import os
import re
import socket
import struct
import subprocess
import threading
import time
import urllib.parse
import urllib.request

from client_harness import wait_until

AUDIO, VIDEO = 8, 9
MARKER = re.compile(rb"GUSTFRAME:(\w):(\d):(\d{6}):(\d);")


def encode_tags(duration_s, size="320x180", keyframe_interval=60, options="", has_audio=True, frame_rate=30, video_filter=""):
    """Return (timestamp_ms, tag_type, body) for each FLV tag of a test clip."""
    audio = "-f lavfi -i anoisesrc=r=48000:a=0.1 -c:a aac -aac_coder fast -b:a 48k" if has_audio else ""
    command = f"ffmpeg -v error -f lavfi -i testsrc2=s={size}:r={frame_rate}{video_filter} {audio} -t {duration_s} -c:v libx264 -preset ultrafast -bf 2 -pix_fmt yuv420p -g {keyframe_interval} -sc_threshold 0 {options} -f flv -"
    return parse_flv(subprocess.run(command.split(), capture_output=True, check=True).stdout)


def parse_flv(data):
    tags, offset = [], 13
    while offset + 11 <= len(data):
        size = int.from_bytes(data[offset + 1:offset + 4], "big")
        body = data[offset + 11:offset + 11 + size]
        if data[offset] == AUDIO or (data[offset] == VIDEO and body[1] != 2):
            tags.append((int.from_bytes(data[offset + 4:offset + 7], "big"), data[offset], body))
        offset += size + 15
    return tags


def mark_frames(tags, stream_name="A", track_id=0, padding_size=0):
    """Insert an SEI marker in each frame. A `track_id` above 0 yields Enhanced RTMP video tags only."""
    marked, index = [], 0
    for timestamp_ms, tag_type, body in tags:
        if tag_type == VIDEO and body[1] == 1:
            payload = b"U" * 16 + f"GUSTFRAME:{stream_name}:{track_id}:{index:06}:{int(body[0] >> 4 == 1)};".encode() + b"p" * padding_size
            unit = b"\x06\x05" + b"\xff" * (len(payload) // 255) + bytes([len(payload) % 255]) + payload + b"\x80"
            body = body[:5] + struct.pack(">I", len(unit)) + unit + body[5:]
            index += 1
        if track_id and tag_type == VIDEO:
            body = bytes([0x80 | body[0] & 0x70 | 6, body[1]]) + b"avc1" + bytes([track_id]) + body[2 if body[1] else 5:]
        if not track_id or tag_type == VIDEO:
            marked.append((timestamp_ms, tag_type, body))
    return marked


def merge_tags(*tracks):
    return sorted((tag for track in tracks for tag in track), key=lambda tag: tag[0])


def list_frames(data):
    """Return (stream_name, track_id, index, is_keyframe) for each marker in `data`."""
    return [(name.decode(), int(track), int(index), key == b"1") for name, track, index, key in MARKER.findall(data)]


def list_frame_ranges(data):
    ranges = []
    for name, track_id, index, is_keyframe in list_frames(data):
        if ranges and ranges[-1][0] == f"{name}{track_id}" and ranges[-1][2] == index - 1:
            ranges[-1][2] = index
        else:
            ranges.append([f"{name}{track_id}", index, index] + ([] if is_keyframe else ["not a keyframe"]))
    return ranges


def encode_amf(value):
    if value is None:
        return b"\x05"
    if isinstance(value, str):
        return b"\x02" + struct.pack(">H", len(value)) + value.encode()
    if isinstance(value, dict):
        return b"\x03" + b"".join(encode_amf(key)[1:] + encode_amf(item) for key, item in value.items()) + b"\0\0\x09"
    return b"\0" + struct.pack(">d", value)


class RtmpEncoder(threading.Thread):
    """Sends `tags` in real time. `sent_times` maps (stream_name, frame index) to the Unix time of the completed write."""

    def __init__(self, url, tags, speed=1.0):
        super().__init__(daemon=True)
        self.url, self.tags, self.speed = urllib.parse.urlparse(url), tags, speed
        self.sent_times, self.error, self.is_stopping = {}, None, False
        self.start()

    def send_message(self, message_type, body, timestamp_ms=0, stream_id=0):
        self.socket.sendall(b"\x03" + timestamp_ms.to_bytes(3, "big") + len(body).to_bytes(3, "big") + bytes([message_type]) + struct.pack("<I", stream_id) + body)

    def send_command(self, expected_reply, *values, stream_id=0):
        self.send_message(20, b"".join(map(encode_amf, values)), stream_id=stream_id)
        reply = b""
        while expected_reply not in reply:
            reply += (chunk := self.socket.recv(4096))
            if not chunk:
                raise ConnectionError("closed before the reply")

    def run(self):
        try:
            with socket.create_connection((self.url.hostname, self.url.port)) as self.socket:
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.socket.sendall(b"\x03" + bytes(8) + os.urandom(1528))
                self.socket.sendall(self.socket.recv(3073, socket.MSG_WAITALL)[1:1537])
                self.send_message(1, struct.pack(">I", 0xffffff))
                self.send_command(b"_result", "connect", 1, {"app": "live", "tcUrl": "rtmp://127.0.0.1/live"})
                self.send_command(b"_result", "createStream", 2, None)
                self.send_command(b"onStatus", "publish", 3, None, self.url.path.rpartition("/")[2], "live", stream_id=1)
                start = time.monotonic()
                for timestamp_ms, tag_type, body in self.tags:
                    time.sleep(max(0, start + timestamp_ms / 1000 / self.speed - time.monotonic()))
                    if self.is_stopping:
                        break
                    self.send_message(tag_type, body, timestamp_ms, 1)
                    for name, _, index, _ in list_frames(body[:2000]):
                        self.sent_times[name, index] = time.time()
                self.socket.shutdown(socket.SHUT_WR)
                while self.socket.recv(4096):
                    pass
        except OSError as error:
            self.error = error


def read_url(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
        return response.read()


def find_logged_url(client):
    wait_until(lambda: re.search(r"http://\S+\s", client.read_log()), 20, "the printed URL")
    return re.search(r"http://\S+", client.read_log())[0]


class HlsPlayer(threading.Thread):
    """Requests each segment of one variant in order, `interval_s` apart."""

    def __init__(self, viewer, variant_index=0, interval_s=0.0):
        super().__init__(daemon=True)
        self.viewer, self.variant_index, self.interval_s = viewer, variant_index, interval_s
        self.errors, self.master, self.has_ended = [], "", False
        self.start()

    def run(self):
        url, next_number = find_logged_url(self.viewer), 0
        while self.viewer.process.poll() is None and not self.has_ended:
            try:
                playlist = read_url(url).decode()
                names = [line for line in playlist.split() if not line.startswith("#")]
                if "STREAM-INF" in playlist:
                    self.master = playlist
                    url = urllib.parse.urljoin(url, names[min(self.variant_index, len(names) - 1)])
                    continue
                numbers = [number for name in names if (number := int(name.split(".")[0])) >= next_number]
                if numbers:
                    self.viewer.data += read_url(urllib.parse.urljoin(url, f"{numbers[0]}.m4s"))
                    next_number = numbers[0] + 1
                self.has_ended = not numbers and "ENDLIST" in playlist
                time.sleep(self.interval_s if numbers else 0.3)
            except OSError as error:
                self.errors.append(str(error))
                time.sleep(0.5)


def read_enhanced_tags(path, track_id=0):
    """Return the Enhanced RTMP tags of the MP4 file at `path`. A `track_id` above 0 yields its video only."""
    probe = json.loads(subprocess.run(["ffprobe", "-v", "error", "-show_streams", "-show_data", "-of", "json", path], capture_output=True, check=True).stdout)
    packets = json.loads(subprocess.run(["ffprobe", "-v", "error", "-ignore_editlist", "1", "-show_packets", "-of", "json", path], capture_output=True, check=True).stdout)["packets"]
    data, tags = path.read_bytes(), []

    def append_tag(stream, timestamp_ms, packet_type, is_keyframe, payload):
        four_cc = {"h264": b"avc1", "hevc": b"hvc1", "av1": b"av01", "aac": b"mp4a", "opus": b"Opus"}[stream["codec_name"]]
        if stream["codec_type"] == "video":
            tags.append((timestamp_ms, VIDEO, bytes([0x96 if is_keyframe else 0xa6, packet_type]) + four_cc + bytes([track_id]) + payload))
        elif not track_id:
            tags.append((timestamp_ms, AUDIO, bytes([0x90 | packet_type]) + four_cc + payload))

    for stream in probe["streams"]:
        append_tag(stream, 0, 0, True, bytes.fromhex("".join(line[10:50] for line in stream["extradata"].splitlines())))
    for packet in packets:
        stream, start = probe["streams"][packet["stream_index"]], int(packet["pos"])
        decode_ms, presentation_ms = (round(float(packet[key]) * 1000) for key in ("dts_time", "pts_time"))
        offset = (presentation_ms - decode_ms).to_bytes(3, "big", signed=True) * (stream["codec_name"] in ("h264", "hevc"))
        append_tag(stream, max(decode_ms, 0), 1, "K" in packet["flags"], offset + data[start:start + int(packet["size"])])
    return merge_tags(tags)
