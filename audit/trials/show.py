"""One run of `gust publish` on a channel of its own, and what cold clients say about it."""

import contextlib
import json
import subprocess
import threading
import time
from itertools import count

from audit.shows.history import Record, load_lines
from audit.shows.network import COMMAND_TIMEOUT_S, Network, Relay
from audit.shows.words import generate_words

WRITE_INTERVAL_S = 0.1
SERIALS = count()


def create_channel(network: Network, is_exported: bool) -> tuple[str, list[str]]:
    """Returns the channel ID and the key options of `gust publish`."""
    name = f"channel{next(SERIALS)}"
    channel_id = network.run_offline(f"key generate --output {name}.identity")
    if not is_exported:
        return channel_id, ["--identity", f"{name}.identity"]
    words = f"key delegate --identity {name}.identity --output {name}.session".split()
    network.run_command(network.relays[0].host, name, *words)
    return channel_id, ["--session-key", f"{name}.session"]


class Show:
    def __init__(
        self, network: Network, host: str, channel: tuple[str, list[str]], write_size: int = 1600
    ) -> None:
        self.network, self.host, self.write_size = network, host, write_size
        self.channel_id, key_options = channel
        self.index, self.length, self.stop = next(SERIALS), 0, threading.Event()
        self.name = f"run{self.index}"
        words = ["publish", "--input", "-", *key_options, "--events", f"{self.name}.events"]
        self.process = network.spawn_process(host, self.name, *words, stdin=subprocess.PIPE)
        threading.Thread(target=self.feed_input, daemon=True).start()

    def feed_input(self) -> None:
        assert self.process.stdin
        with contextlib.suppress(BrokenPipeError), self.process.stdin as pipe:
            while not self.stop.wait(WRITE_INTERVAL_S):
                pipe.write(generate_words(self.index, self.length, self.length + self.write_size))
                pipe.flush()
                self.length += self.write_size

    def list_events(self, name: str) -> list[Record]:
        events = load_lines(self.network.directory / f"{self.name}.events")
        return [event for event in events if event["event"] == name]

    def wait_for_event(self, name: str) -> Record:
        deadline = time.time() + COMMAND_TIMEOUT_S
        while not (events := self.list_events(name)):
            if time.time() > deadline:
                raise TimeoutError(f"{self.name} has no `{name}` event")
            time.sleep(0.05)
        return events[0]

    def finish_input(self) -> int:
        self.stop.set()
        return self.process.wait(COMMAND_TIMEOUT_S)

    def is_stored_on(self, relay: Relay) -> bool:
        """Returns whether the relay's segment files have the last input in plain form."""
        word = generate_words(self.index, self.length - 16, self.length)
        paths = (self.network.directory / relay.name).glob("data/segments/*.segments")
        return any(word in path.read_bytes() for path in paths)

    def run_client(self, host: str, verb: str, *options: str) -> Record:
        name = f"{self.name}.{verb}{next(SERIALS)}"
        result = self.network.run_command(host, name, verb, self.channel_id, *options)
        result["duration_s"] = time.time() - result["start_time"]
        result["json"] = json.loads(result.pop("stdout") or "null")
        self.network.write_record(verb, **result)
        return result

    def fetch_video(self, host: str, *options: str) -> Record:
        """The result's `is_exact` says whether the recording has all the input and nothing else."""
        path = self.network.directory / f"{self.name}.gust"
        path.unlink(missing_ok=True)
        result = self.run_client(host, "fetch", "--output", str(path), *options)
        words = ["verify", path, "--channel", self.channel_id, "--output", "-"]
        extents = self.network.run_command(host, f"{self.name}.verify", *words)["extents"]
        return {"is_exact": extents == [(self.index, 0, self.length)], "extents": extents} | result
