"""One channel's seeded life: publisher runs with faults, and the clients that ask about them."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count
from typing import Any

from audit.shows.network import COMMAND_TIMEOUT_S, Network, Process
from audit.shows.words import generate_words

WRITE_SIZE, WRITE_INTERVAL_S = 1600, 0.1
SERIALS = count()


@dataclass
class Run:
    index: int
    process: Process
    stop: threading.Event = field(default_factory=threading.Event)


class Channel:
    def __init__(self, network: Network, name: str, seed: int, client_hosts: list[str]) -> None:
        self.network, self.name, self.client_hosts = network, name, client_hosts
        self.generator = random.Random(f"{seed} {name}")
        self.probe_generator = random.Random(f"{seed} {name} probes")
        self.listing_generator = random.Random(f"{seed} {name} listings")
        self.host, self.standby_host = network.create_host(), network.create_host()
        self.identity, self.state = f"{name}.identity", f"{name}.state"
        self.channel_id = network.run_offline(f"key generate --output {self.identity}")
        self.write_record("channel", channel_id=self.channel_id)
        self.is_exported = self.generator.random() < 0.4
        # Relays then get a TCP reset while the publisher is cut off, instead of silence.
        self.is_reset = self.generator.random() < 0.7
        if self.is_reset:
            network.update_set("add", "resetting", [self.host])
        self.first_sequence = int(time.time())
        self.key_options: list[str] = []
        self.show_ids: list[str] = []
        self.stories: dict[str, Callable[[], None]] = {
            "finish": lambda: self.finish_run(self.start_show()),
            "long": self.publish_long_show,
            "terminate": self.terminate_show,
            "kill": lambda: self.kill_run(self.start_show()),
            "kill_at_end": self.kill_at_end,
            "cut_off": lambda: self.interrupt_show(self.isolate_host),
            "pause": self.pause_show,
            "end_cut_off": lambda: self.end_while_cut_off(is_killed=False),
            "kill_cut_off": lambda: self.end_while_cut_off(is_killed=True),
            "revoke": self.revoke_show,
            "standby": self.fail_over,
            "lose_state": self.lose_state,
            "restore_state": self.restore_state,
            "empty": lambda: self.finish_run(self.start_run(self.host, self.state)),
            "burst": self.publish_short_shows,
            "expire": self.outlast_key,
            "steal": self.steal_key,
        }

    def write_record(self, kind: str, **fields: Any) -> None:
        self.network.write_record(kind, channel=self.name, **fields)

    def start_thread(self, target: Callable[..., object], *arguments: object) -> None:
        threading.Thread(target=target, args=arguments, daemon=True).start()

    def run_stories(self, names: list[str], end_time: float) -> None:
        """Ends with a show without faults, which closes what a crash has left open."""
        self.delegate_key()
        while time.time() < end_time:
            name, start_time = self.generator.choice(names), time.time()
            self.stories[name]()
            self.write_record("story", name=name, start_time=start_time)
            self.start_thread(self.run_probe, "fetch_last")
            time.sleep(self.generator.choice([0, 1, 6, 15]))
        self.finish_run(self.start_show())

    def delegate_key(self) -> None:
        lifetime = self.generator.choice(["3s", "10m"])
        self.key_options = ["--identity", self.identity, "--key-lifetime", lifetime]
        if self.is_exported:
            self.key_options = self.export_key("4h")

    def export_key(self, lifetime: str) -> list[str]:
        path = f"{self.name}.{next(SERIALS)}.session"
        self.run_key_command("delegate", "--valid-for", lifetime, "--output", path)
        return ["--session-key", path]

    def run_key_command(self, verb: str, *options: str) -> None:
        words = ["key", verb, "--identity", self.identity, *options]
        self.write_record(verb, **self.network.run_command(self.host, f"{self.name}.keys", *words))

    def start_run(self, host: str, state: str, key_options: list[str] | None = None) -> Run:
        index, key_options = next(SERIALS), key_options or self.key_options
        name = f"{self.name}.run{index}"
        words = ["publish", "--input", "-", "--state-directory", state, *key_options]
        is_listed = self.listing_generator.random() < 0.6
        words += ["--title", f"run {index}", *(["--listed"] if is_listed else [])]
        flags = {"is_exported": "--session-key" in key_options, "is_listed": is_listed}
        self.write_record("run", name=name, run=index, state=state, **flags)
        process = self.network.spawn_process(
            host, name, *words, "--events", f"{name}.events", stdin=subprocess.PIPE
        )
        run = Run(index, process)
        self.start_thread(self.feed_input, run)
        return run

    def feed_input(self, run: Run) -> None:
        assert run.process.stdin
        offset, start_time = 0, time.time()
        with contextlib.suppress(BrokenPipeError), run.process.stdin as pipe:
            while not run.stop.is_set() and run.process.poll() is None:
                pipe.write(generate_words(run.index, offset, offset + WRITE_SIZE))
                pipe.flush()
                offset += WRITE_SIZE
                run.stop.wait(start_time + offset / WRITE_SIZE * WRITE_INTERVAL_S - time.time())
            self.write_record("input_end", run=run.index, length=offset)
        self.write_record("run_exit", run=run.index, exit_code=run.process.wait())

    def start_show(self) -> Run:
        """Returns a seeded time after the first part, which is often within a second."""
        if self.generator.random() < 0.5:
            self.start_thread(self.run_probe, "file")
        run = self.start_run(self.host, self.state)
        path = self.network.directory / f"{self.name}.run{run.index}.events"
        deadline = time.time() + COMMAND_TIMEOUT_S
        while run.process.poll() is None and time.time() < deadline:
            if path.exists() and b'"published"' in path.read_bytes():
                break
            time.sleep(0.05)
        time.sleep(self.generator.choice([0, 0.5, 1, 3, 7]) + self.generator.random())
        return run

    def wait_for_exit(self, run: Run) -> None:
        try:
            run.process.wait(COMMAND_TIMEOUT_S + 30)
        except subprocess.TimeoutExpired:
            self.write_record("run_timeout", run=run.index)
            self.kill_run(run)

    def finish_run(self, run: Run) -> None:
        run.stop.set()
        self.wait_for_exit(run)

    def kill_run(self, run: Run) -> None:
        run.process.kill()
        run.process.wait()

    def publish_long_show(self) -> None:
        run = self.start_show()
        time.sleep(40)
        self.finish_run(run)

    def terminate_show(self) -> None:
        run = self.start_show()
        run.process.terminate()
        self.wait_for_exit(run)

    def kill_at_end(self) -> None:
        run = self.start_show()
        run.stop.set()
        time.sleep(self.generator.choice([0.005, 0.02, 0.06, 0.2]))
        self.kill_run(run)

    def isolate_host(self, is_isolated: bool) -> None:
        self.network.update_set("add" if is_isolated else "delete", "isolated", [self.host])

    def interrupt_show(self, set_fault: Callable[[bool], None], run: Run | None = None) -> None:
        run = run or self.start_show()
        set_fault(True)
        time.sleep(self.generator.choice([2, 6, 14, 40]))
        set_fault(False)
        time.sleep(self.generator.choice([0, 1, 6]))
        self.generator.choice([self.finish_run, self.finish_run, self.kill_run])(run)

    def pause_show(self) -> None:
        run = self.start_show()
        signals = {True: signal.SIGSTOP, False: signal.SIGCONT}
        self.interrupt_show(lambda is_paused: run.process.send_signal(signals[is_paused]), run)

    def end_while_cut_off(self, is_killed: bool) -> None:
        run = self.start_show()
        self.isolate_host(True)
        time.sleep(self.generator.choice([0.3, 3, 8]))
        if is_killed:
            self.kill_run(run)
        run.stop.set()
        time.sleep(self.generator.choice([1, 8, 20]))
        self.isolate_host(False)
        self.wait_for_exit(run)

    def revoke_show(self) -> None:
        run = self.start_show()
        if self.generator.random() < 0.3:
            self.finish_run(run)
        self.run_key_command("revoke")
        time.sleep(self.generator.choice([0, 1, 5]))
        self.finish_run(run)
        self.delegate_key()

    def fail_over(self) -> None:
        """The primary is killed, paused or cut off, and may return before or after the end."""
        primary = self.start_show()
        time.sleep(2)
        standby = self.start_run(self.standby_host, f"{self.name}.standby")
        time.sleep(4)
        fault = self.generator.choice(["kill", "cut_off", "cut_off", "cut_off_kill", "pause"])
        self.isolate_host(True)
        if fault == "pause":
            primary.process.send_signal(signal.SIGSTOP)
        if fault == "kill":
            self.kill_run(primary)
        time.sleep(self.generator.choice([6, 9, 12, 20] if self.is_reset else [20, 70]))
        if fault == "cut_off_kill":
            self.kill_run(primary)
        if self.generator.random() < 0.3:
            self.generator.choice([self.finish_run, self.kill_run])(standby)
        self.isolate_host(False)
        primary.process.send_signal(signal.SIGCONT)
        if primary.process.poll() is not None and self.generator.random() < 0.5:
            primary = self.start_run(self.host, self.state)
        time.sleep(self.generator.choice([1, 6]))
        primary.stop.set()
        self.finish_run(standby)
        self.wait_for_exit(primary)

    def publish_short_shows(self) -> None:
        for _ in range(40):
            run = self.start_run(self.host, self.state)
            time.sleep(self.generator.uniform(0.2, 1.5))
            self.finish_run(run)

    def outlast_key(self) -> None:
        """The exported key expires while its publisher is connected, cut off or paused."""
        self.key_options = self.export_key("10s")
        fault = self.generator.choice(["none", "cut_off", "pause"])
        run = self.start_show()
        if fault == "cut_off":
            self.isolate_host(True)
        elif fault == "pause":
            run.process.send_signal(signal.SIGSTOP)
        time.sleep(14)
        if fault == "cut_off":
            self.isolate_host(False)
        run.process.send_signal(signal.SIGCONT)
        self.finish_run(run)
        self.delegate_key()

    def steal_key(self) -> None:
        """A thief publishes after the owner's show or crash, and is then revoked."""
        stolen_key = self.key_options if self.is_exported else self.export_key("4h")
        self.generator.choice([self.finish_run, self.kill_run])(self.start_show())
        thief = self.start_run(self.standby_host, f"{self.name}.{next(SERIALS)}.thief", stolen_key)
        time.sleep(self.generator.choice([4, 12]))
        if self.generator.random() < 0.5:
            self.finish_run(thief)
        self.run_key_command("revoke")
        self.finish_run(thief)
        self.delegate_key()

    def lose_state(self) -> None:
        self.generator.choice([self.finish_run, self.kill_run])(self.start_show())
        self.state += "n"

    def restore_state(self) -> None:
        """Continues with a copy of the state directory from the middle of a show."""
        run, directory = self.start_show(), self.network.directory
        run.process.send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):
            shutil.copytree(directory / self.state, directory / f"{self.state}r")
        run.process.send_signal(signal.SIGCONT)
        time.sleep(self.generator.choice([1, 4]))
        self.generator.choice([self.finish_run, self.kill_run])(run)
        self.state += "r"

    def run_probes(self, end_time: float) -> None:
        kinds = ["status", "status", "shows", "fetch_last", "fetch_show", "fetch_range", "rewind"]
        while time.time() < end_time:
            time.sleep(self.probe_generator.uniform(1, 6))
            self.start_thread(self.run_probe, self.probe_generator.choice(kinds))

    def run_final_probes(self) -> None:
        for kind in ("status", "shows", "fetch_last", "fetch_range", "rewind"):
            self.run_probe(kind, is_final=True)
        for show_id in self.show_ids:
            self.run_probe("fetch_show", show_id, is_final=True)

    def run_probe(self, kind: str, show_id: str = "", is_final: bool = False) -> None:
        generator = self.probe_generator
        host, name = generator.choice(self.client_hosts), f"{self.name}.{kind}{next(SERIALS)}"
        now = int(time.time())
        first, last = sorted(generator.randint(self.first_sequence, now) for _ in range(2))
        first, last = (self.first_sequence, now - 1) if is_final else (first, last)
        if kind == "fetch_show" and not self.show_ids:
            kind = "fetch_last"
        show_id = show_id or generator.choice(self.show_ids or [""])
        recording = ["--output", f"{name}.gust"]
        viewer = ["--output", "-", "--events", f"{name}.events"]
        is_lossless = kind == "file" or generator.random() < 0.5
        viewer += ["--lossless"] if is_lossless else []
        verb, *options = {
            "status": ["status", "--json"],
            "shows": ["shows", "--json"],
            "fetch_last": ["fetch", *recording],
            "fetch_show": ["fetch", "--show", show_id, *recording],
            "fetch_range": ["fetch", "--from", str(first), "--to", str(last), *recording],
            "rewind": ["watch", "--from", str(first), *viewer],
            "file": ["watch", *viewer],
        }[kind]
        timeout_s = COMMAND_TIMEOUT_S * (2 if verb == "watch" and not is_final else 1)
        result = self.network.run_command(
            host, name, verb, self.channel_id, *options, timeout_s=timeout_s
        )
        result |= {"time": time.time(), "span": [first, last], "show": show_id}
        if kind == "shows" and result["stdout"]:
            self.show_ids = [show["id"] for show in json.loads(result["stdout"])]
        path = self.network.directory / f"{name}.gust"
        if path.exists():
            words = ["verify", path, "--channel", self.channel_id]
            result["verify"] = self.network.run_command(host, name, *words, "--output", "-")
            result["complete"] = self.network.run_command(host, name, *words, "--complete")
            path.unlink()
        self.write_record(kind, is_final=is_final, is_lossless=is_lossless, **result)
