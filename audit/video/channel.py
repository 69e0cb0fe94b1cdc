"""One channel: an encoder on its own host, a publisher, their faults, and four kinds of viewer."""

import random
import re
import signal
import sys
import threading
import time
import urllib.parse
from collections.abc import Callable
from typing import Any

from audit.shows.network import COMMAND_TIMEOUT_S, Network, Process

FFMPEG = "/usr/bin/ffmpeg"
STREAM_KEY = "audit-stream-key"
# The publisher's listener, and the encoder's output options.
ROUTES = {
    "rtmp": ("--rtmp 0.0.0.0:1935", "-f flv rtmp://{host}:1935/live/{key}"),
    "srt": (
        "--srt 0.0.0.0:8890",
        "-pes_payload_size 0 -f mpegts srt://{host}:8890?streamid={key}&linger=5",
    ),
    "whip": ("--whip {host}:8889", "-f whip -authorization {key} http://{host}:8889/whip"),
}
BROWSER_OPTIONS = """--headless --no-sandbox --disable-gpu --disable-background-networking
    --no-first-run --no-proxy-server --enable-logging=stderr --renderer-process-limit=1"""


class Channel:
    def __init__(self, network: Network, name: str, route: str, seed: int, ffmpeg: str) -> None:
        self.network, self.name, self.route, self.ffmpeg = network, name, route, ffmpeg
        self.generator = random.Random(f"{seed} {name}")
        self.host, self.encoder_host = network.create_host(), network.create_host()
        self.channel_id = network.run_offline(f"key generate --output {name}.identity")
        self.first_sequence = int(time.time())
        self.run_count = 0
        self.publisher = self.start_publisher()
        self.viewers: dict[str, Process] = {}
        self.stories: dict[str, Callable[[], None]] = {
            "loss": lambda: self.drop_packets("lossy", self.encoder_host, 12),
            "cut_encoder": lambda: self.drop_packets("isolated", self.encoder_host, 2),
            "cut_off": lambda: self.drop_packets("without_relays", self.host, 9),
            "pause": lambda: self.pause_publisher(3),
            "long_pause": lambda: self.pause_publisher(9),
            "kill": self.restart_publisher,
            "revoke": self.revoke_keys,
        }

    def write_record(self, kind: str, **fields: Any) -> None:
        self.network.write_record(kind, channel=self.name, **fields)

    def wait_for_log(self, name: str, pattern: str) -> str:
        deadline = time.time() + COMMAND_TIMEOUT_S
        while not (match := re.search(pattern, self.network.read_log(name))):
            if time.time() > deadline:
                raise TimeoutError(f"{name}.log has no match of {pattern}")
            time.sleep(0.1)
        return match[0]

    def start_publisher(self) -> Process:
        name = f"{self.name}.run{self.run_count}"
        self.run_count += 1
        self.write_record("run", name=name)
        words = f"""publish {ROUTES[self.route][0].format(host=self.host)} --stream-key {STREAM_KEY}
            --identity {self.name}.identity --state-directory {self.name}.state
            --events {name}.events"""
        return self.network.spawn_process(self.host, name, *words.split())

    def run_encoder(self, duration_s: int) -> None:
        """Sends the clip in real time. After a failure, it resumes at the current keyframe."""
        output = ROUTES[self.route][1].format(host=self.host, key=STREAM_KEY)
        clip_start_time, offset_s = time.time(), 0
        while offset_s < duration_s:
            seek = f"-ss {offset_s + 0.1} -noaccurate_seek" if offset_s else ""
            words = f"-v warning -re {seek} -i {self.name}.clip.mp4 -c copy {output}".split()
            start_time = time.time()
            encoder = self.network.spawn_process(
                self.encoder_host, f"{self.name}.encoder", *words, binary=self.ffmpeg
            )
            exit_code = encoder.wait()
            self.write_record(
                "encoder", start_time=start_time, offset_s=offset_s, exit_code=exit_code
            )
            if exit_code == 0:
                return
            offset_s = int(time.time() - clip_start_time) + 2
            time.sleep(clip_start_time + offset_s - time.time())

    def start_viewers(self, host: str) -> None:
        for kind, options in {
            "file": f"--output {self.name}.file.mp4",
            "pipe": "--output -",
            "hls": "--hls",
        }.items():
            name = f"{self.name}.{kind}"
            words = ["watch", self.channel_id, *options.split(), "--events", f"{name}.events"]
            with (self.network.directory / f"{name}.stdout").open("wb") as stdout:
                self.viewers[kind] = self.network.spawn_process(host, name, *words, stdout=stdout)

    def start_hls_player(self, host: str) -> None:
        url = self.wait_for_log(f"{self.name}.hls", r"http://\S+m3u8")
        words = f"-v warning -i {url} -map 0:v:0 -c copy -f h264 -flush_packets 1"
        self.network.spawn_process(
            host, f"{self.name}.player", *words.split(), f"{self.name}.hls.h264", binary=FFMPEG
        )

    def start_browser(self, host: str) -> None:
        """The relays have no WebSocket listener, so the player must use WebTransport."""
        link = self.wait_for_log(f"{self.name}.run0", r"gust://\S+")
        words = ["-m", "http.server", "--bind", "127.0.0.1", "--directory", "site", "8080"]
        self.network.spawn_process(host, f"{self.name}.site", *words, binary=sys.executable)
        time.sleep(1)
        url = f"http://127.0.0.1:8080/page.html#{urllib.parse.quote(link, safe='')}"
        self.network.spawn_process(
            host, f"{self.name}.browser", *BROWSER_OPTIONS.split(), url, binary="/usr/bin/chromium"
        )

    def run_show(self, duration_s: int, story_names: list[str], viewer_host: str) -> None:
        self.wait_for_log(f"{self.name}.run0", r"gust://\S+")
        encoder = threading.Thread(target=self.run_encoder, args=[duration_s])
        encoder.start()
        end_time = time.time() + duration_s - 35
        time.sleep(5)
        self.start_hls_player(viewer_host)
        while story_names and time.time() < end_time:
            time.sleep(self.generator.uniform(8, 18))
            name, start_time = self.generator.choice(story_names), time.time()
            self.stories[name]()
            self.write_record("story", name=name, start_time=start_time)
        encoder.join()
        time.sleep(4)
        self.publisher.send_signal(signal.SIGINT)
        for name, process in {"publisher": self.publisher, **self.viewers}.items():
            deadline = time.time() + COMMAND_TIMEOUT_S / 2
            while process.poll() is None and time.time() < deadline:
                time.sleep(0.1)
            self.write_record("exit", name=name, exit_code=process.poll())

    def drop_packets(self, set_name: str, host: str, duration_s: float) -> None:
        self.network.update_set("add", set_name, [host])
        time.sleep(duration_s)
        self.network.update_set("delete", set_name, [host])

    def pause_publisher(self, duration_s: float) -> None:
        self.publisher.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self.publisher.send_signal(signal.SIGCONT)

    def restart_publisher(self) -> None:
        self.publisher.kill()
        self.publisher.wait()
        self.publisher = self.start_publisher()

    def revoke_keys(self) -> None:
        words = f"key revoke --identity {self.name}.identity --state-directory {self.name}.state"
        self.network.run_command(self.host, f"{self.name}.keys", *words.split())

    def record_status(self, host: str) -> None:
        name = f"{self.name}.status{time.monotonic_ns()}"
        result = self.network.run_command(host, name, "status", self.channel_id, "--json")
        self.write_record("status", **result)

    def fetch_video(self, host: str) -> None:
        name = f"{self.name}.fetch"
        for words in (
            f"fetch {self.channel_id} --from {self.first_sequence} --to last --output {name}.gust",
            f"verify {name}.gust --channel {self.channel_id} --output {name}.mp4",
        ):
            self.write_record("fetch", **self.network.run_command(host, name, *words.split()))
