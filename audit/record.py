"""Runs one host's share of a plan, and records what each `gust` process returns."""

import argparse
import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from audit import payload
from audit.plan import UNCONFIRMED_EXIT_CODE, Action, Plan

Process = subprocess.Popen[bytes]
Result = subprocess.CompletedProcess[bytes]
TIMEOUT_EXIT_CODE = 124


class Recorder:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.deployment: Path = arguments.deployment.resolve()
        self.data_directory: Path = arguments.data_directory.resolve()
        self.output_directory: Path = arguments.output_directory
        self.plan = Plan.load(self.deployment / "plan.json")
        self.relays = {relay.name: relay for relay in self.plan.relays}
        self.relay_commands: dict[str, list[str]] = {}
        self.processes: dict[str, Process] = {}
        self.data_directory.mkdir(parents=True, exist_ok=True)
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.history = (self.output_directory / f"{arguments.host}.jsonl").open("ab", buffering=0)
        self.monotonic_start: float = time.monotonic() + arguments.start_time - time.time()

    def read_clock(self) -> float:
        return time.monotonic() - self.monotonic_start

    def sleep_until(self, plan_time: float) -> None:
        time.sleep(max(0, plan_time - self.read_clock()))

    def write_record(self, name: str, event: str, /, **fields: Any) -> None:
        record = {**fields, "name": name, "event": event, "time": round(self.read_clock(), 3)}
        self.history.write(json.dumps(record, separators=(",", ":")).encode() + b"\n")

    def run_plan(self) -> None:
        """After a late start, as after a power loss, skips the actions that are past."""
        host, resume_time = self.arguments.host, self.read_clock()
        self.write_record(host, "recorder_start", start_time=self.arguments.start_time)
        threading.Thread(target=self.monitor_delay, daemon=True).start()
        try:
            for action in sorted(self.plan.actions, key=lambda action: action.time):
                if action.host != host:
                    continue
                if action.kind == "corrupt" and action.time < resume_time:
                    self.select_behaviours(action)
                if action.time >= resume_time:
                    self.sleep_until(action.time)
                    threading.Thread(target=self.run_action, args=[action], daemon=True).start()
            self.sleep_until(self.plan.end_time)
            self.write_record(host, "recorder_end")
        finally:
            for process in list(self.processes.values()):
                process.kill()

    def monitor_delay(self) -> None:
        while True:
            deadline = self.read_clock() + 0.05
            self.sleep_until(deadline)
            if (delay := self.read_clock() - deadline) > 0.05:
                self.write_record(self.arguments.host, "recorder_delay", delay=round(delay, 3))

    def run_action(self, action: Action) -> None:
        self.write_record(action.name, "action", kind=action.kind)
        try:
            getattr(self, f"run_{action.kind}")(action)
        except Exception as error:
            self.write_record(action.name, "recorder_error", message=repr(error))
            raise

    def spawn_process(self, name: str, command: list[str], **options: Any) -> Process:
        """Gives each process its own home directory, so that none shares a peer cache."""
        environment = {
            "HOME": str(self.data_directory / name),
            "GUST_NETWORK": str(self.deployment / "network.toml"),
        }
        if any(word.startswith("gust://") for word in command):
            del environment["GUST_NETWORK"]
        with (self.output_directory / f"{name}.log").open("ab") as log:
            options.setdefault("stderr", log)
            options.setdefault("stdout", log)
            # A stopped process would get SIGHUP if a shared process group became orphaned.
            process = subprocess.Popen(command, env=environment, process_group=0, **options)
        self.processes[name] = process
        return process

    def run_command(self, name: str, command: list[str], timeout: float = 45) -> Result:
        process = self.spawn_process(name, command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        try:
            stdout, stderr = process.communicate(timeout=timeout)
            return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)
        except subprocess.TimeoutExpired:
            process.kill()
            return subprocess.CompletedProcess(command, TIMEOUT_EXIT_CODE, *process.communicate())

    def write_result(self, action: Action, event: str, result: Result, **fields: Any) -> None:
        message = result.stderr.decode(errors="replace")[-600:]
        self.write_record(
            action.name, event, exit_code=result.returncode, message=message, **fields
        )

    def build_command(self, action: Action, *words: str) -> list[str]:
        paths = {
            "identity": self.deployment / f"{action.channel}.identity",
            "session_key": self.deployment / f"{action.channel}.session",
            "state": self.data_directory / f"{action.channel}.state{action.label}",
            "channel": self.plan.channel_ids[action.channel],
        }
        return [self.arguments.gust, *(word.format(**paths) for word in words)]

    def format_sequence(self, plan_time: int) -> str:
        return str(self.arguments.start_time + plan_time)

    def spawn_client(
        self, action: Action, command: list[str], **options: Any
    ) -> tuple[Process, Iterator[dict[str, Any]]]:
        read_end, write_end = os.pipe()
        command = [*command, "--events", f"/dev/fd/{write_end}"]
        process = self.spawn_process(action.name, command, pass_fds=[write_end], **options)
        os.close(write_end)

        def read_events() -> Iterator[dict[str, Any]]:
            with open(read_end, "rb") as lines:
                yield from (json.loads(line) for line in lines if line.endswith(b"\n"))

        return process, read_events()

    def run_publish(self, action: Action) -> None:
        words = ["publish", "--input", "-", "--state-directory", "{state}", *action.options]
        command = self.build_command(action, *words)
        process, events = self.spawn_client(action, command, stdin=subprocess.PIPE)
        threading.Thread(target=self.feed_input, args=[action, process], daemon=True).start()
        for event in events:
            self.write_record(action.name, event["event"], **event)
        self.write_record(action.name, "exit", exit_code=process.wait())

    def feed_input(self, action: Action, process: Process) -> None:
        """Back-pressure delays a frame's write, but never its capture time."""
        assert process.stdin
        frame_size = payload.compute_frame_size(self.plan.bitrate)
        frame_count = round((action.end_time - action.time) / payload.FRAME_INTERVAL_S)
        try:
            with process.stdin as pipe:
                for index in range(frame_count):
                    self.sleep_until(action.time + index * payload.FRAME_INTERVAL_S)
                    pipe.write(payload.generate_frame(action.name, index, frame_size))
                    pipe.flush()
                self.write_record(action.name, "input_end", length=frame_count * frame_size)
        except BrokenPipeError:
            self.write_record(action.name, "input_refused")

    def format_link(self, channel: str) -> str:
        network = tomllib.loads((self.deployment / "network.toml").read_text())
        relays = "".join(f"&relay={relay.address}" for relay in self.plan.relays[:5])
        channel_id, authority = self.plan.channel_ids[channel], network["authorities"][0]
        return f"gust://{channel_id}?authority={authority}{relays}"

    def run_watch(self, action: Action) -> None:
        channel = self.format_link(action.channel) if action.uses_link else "{channel}"
        command = self.build_command(action, "watch", channel, "--output", "-", *action.options)
        if action.span:
            command += ["--from", self.format_sequence(action.span[0])]
        process, events = self.spawn_client(action, command, stdout=subprocess.PIPE)
        assert process.stdout
        # A whole part must fit, because its event may follow its bytes.
        fcntl.fcntl(process.stdout, fcntl.F_SETPIPE_SZ, 1 << 20)
        timer = threading.Timer(action.end_time + 0.5 - self.read_clock(), process.kill)
        timer.daemon = True
        timer.start()
        for event in events:
            if event["event"] == "play":
                event["digest"] = payload.compute_digest(process.stdout.read(event["length"]))
                event["relay"] = (event["relay"] or "")[:8]
            self.write_record(action.name, event["event"], **event)
        extra_length = len(process.stdout.read())
        self.write_record(action.name, "exit", exit_code=process.wait(), extra_length=extra_length)

    def run_fetch(self, action: Action) -> None:
        """Fetches `action.span`, and verifies the recording no earlier than `action.end_time`."""
        recording = str(self.data_directory / f"{action.name}.gust")
        first, last = map(self.format_sequence, action.span)
        words = ["fetch", "{channel}", "--from", first, "--to", last, "--output", recording]
        timeout = min(45, self.plan.end_time - self.read_clock() - 1)
        result = self.run_command(action.name, self.build_command(action, *words), timeout)
        self.write_result(action, "fetch", result)
        if result.returncode == 0:
            self.sleep_until(action.end_time)
            words = ["verify", recording, "--channel", "{channel}", "--output", "-"]
            words += ["--network", str(self.deployment / "network.toml")]
            result = self.run_command(action.name, self.build_command(action, *words))
            digest = payload.compute_digest(result.stdout)
            frames = payload.list_frame_runs(result.stdout)
            self.write_result(action, "verify", result, digest=digest, frames=frames)

    def run_status(self, action: Action) -> None:
        proof = self.data_directory / f"{action.name}.proof"
        words = ["status", "{channel}", "--json", *action.options]
        if action.label == "compromised":
            words += ["--proof-output", str(proof)]
        result = self.run_command(action.name, self.build_command(action, *words))
        self.write_result(action, "status", result, status=json.loads(result.stdout or "{}"))
        if proof.exists():
            command = self.build_command(action, "verify", str(proof), "--channel", "{channel}")
            self.write_result(action, "proof", self.run_command(action.name, command))

    def run_revoke(self, action: Action) -> None:
        words = ["key", "revoke", "--identity", "{identity}", "--state-directory", "{state}"]
        command = self.build_command(action, *words, *action.options)
        self.write_result(action, "revoke", self.run_command(action.name, command))

    def run_vouch(self, action: Action) -> None:
        words = ["key", "vouch", "--identity", "{identity}", "--state-directory", "{state}"]
        command = self.build_command(action, *words)
        self.write_result(action, "vouch", self.run_command(action.name, command))

    def run_equivocate(self, action: Action) -> None:
        words = ["equivocate", "--session-key", "{session_key}"]
        words += ["--network", str(self.deployment / "network.toml")]
        command = [self.arguments.gust_lab, *self.build_command(action, *words)[1:]]
        honest = [relay.address.encode() for relay in self.plan.relays if not relay.is_malicious]
        # The command picks any relay, and a malicious one may discard the rival.
        for _ in range(4):
            result = self.run_command(action.name, command)
            if any(address in result.stderr for address in honest):
                break
        self.write_result(action, "equivocate", result)

    def run_start(self, action: Action) -> None:
        relay = self.relays[action.name]
        port = int(relay.address.rpartition(":")[2])
        settings = {
            "format": "gust-relay-config",
            "version": 1,
            "listen": f"0.0.0.0:{port}",
            "public_address": relay.address,
            "admin_listen": f"127.0.0.1:{port + len(self.relays)}",
            "network": str(self.deployment / "network.toml"),
            "key": str(self.deployment / relay.name / "relay.key"),
            "certificate": str(self.deployment / relay.name / "certificate.toml"),
            "data_directory": str(self.data_directory / relay.name),
            "limits.cores": 1,
            "limits.connections_per_address": 10_000,
        }
        if self.plan.relay_bandwidth_mbit:
            settings["limits.bandwidth_mbit"] = self.plan.relay_bandwidth_mbit
        config = self.data_directory / f"{relay.name}.toml"
        config.write_text("".join(f"{key} = {json.dumps(v)}\n" for key, v in settings.items()))
        command = self.relay_commands.get(relay.name, [self.arguments.gust, "relay", "run"])
        process = self.spawn_process(relay.name, [*command, "--config", str(config)])
        self.write_record(relay.name, "exit", exit_code=process.wait())

    def run_start_previous(self, action: Action) -> None:
        self.relay_commands[action.name] = [self.arguments.previous_gust, "relay", "run"]
        self.run_start(action)

    def run_upgrade(self, action: Action) -> None:
        self.processes[action.name].terminate()
        self.processes[action.name].wait()
        del self.relay_commands[action.name]
        self.run_start(action)

    def select_behaviours(self, action: Action) -> None:
        command = [self.arguments.gust_lab, "relay", "--behaviours", *action.options]
        self.relay_commands[action.name] = command

    def run_corrupt(self, action: Action) -> None:
        self.run_kill(action)
        self.select_behaviours(action)
        self.run_start(action)

    def run_kill(self, action: Action) -> None:
        self.processes[action.name].kill()
        self.processes[action.name].wait()

    def run_erase(self, action: Action) -> None:
        self.run_kill(action)
        shutil.rmtree(self.data_directory / action.name, ignore_errors=True)
        self.write_record(action.name, "erased")

    def run_pause(self, action: Action) -> None:
        self.processes[action.name].send_signal(signal.SIGSTOP)
        self.sleep_until(action.end_time)
        self.processes[action.name].send_signal(signal.SIGCONT)

    def run_starve(self, action: Action) -> None:
        """Lets the process run for 2 ms in every 250 ms."""
        while self.read_clock() < action.end_time:
            self.processes[action.name].send_signal(signal.SIGSTOP)
            self.sleep_until(min(self.read_clock() + 0.248, action.end_time))
            self.processes[action.name].send_signal(signal.SIGCONT)
            time.sleep(0.002)

    def run_partition(self, action: Action) -> None:
        """Drops packets of this plan's relay ports that come from the hosts in `action.options`."""
        addresses = ",".join(map(socket.gethostbyname, action.options))
        ports = f"{self.plan.base_port}-{self.plan.base_port + len(self.relays) - 1}"
        table = f"table inet audit{self.plan.base_port}"
        rules = "".join(
            f"ip saddr {{ {addresses} }} tcp {field} {ports} drop;" for field in ("sport", "dport")
        )
        chain = f"chain input {{ type filter hook input priority 0; {rules} }}"
        subprocess.run(["nft", f"{table} {{ {chain}; }}"], check=True)
        self.sleep_until(action.end_time)
        subprocess.run(["nft", f"delete {table}"], check=True)

    def run_erase_first_holders(self, action: Action) -> None:
        """Erases a holder, unless two relays in `action.options` are holders too."""
        sequence = self.format_sequence(action.span[0])

        def is_holder(address: str) -> bool:
            words = ["fetch", "{channel}", "--from", sequence, "--to", sequence, "--output", "-"]
            command = self.build_command(action, *words, "--no-proxy", "--only-relay", address)
            exit_code = self.run_command(f"{action.name}.probe", command, timeout=5).returncode
            return exit_code in (0, UNCONFIRMED_EXIT_CODE)

        if is_holder(self.relays[action.name].address):
            with ThreadPoolExecutor(len(self.relays)) as executor:
                earlier_holder_count = sum(executor.map(is_holder, action.options))
            if earlier_holder_count < 2:
                self.sleep_until(action.end_time)
                self.run_erase(action)

    def run_erase_if_holder(self, action: Action) -> None:
        """Erases, at `action.end_time`, a relay that holds plain frames of `action.options[0]`."""
        paths = (self.data_directory / action.name).glob("segments/*.segments")
        if any(action.options[0].encode() in path.read_bytes() for path in paths):
            self.sleep_until(action.end_time)
            self.run_erase(action)
