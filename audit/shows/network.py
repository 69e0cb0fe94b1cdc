"""Relays and client hosts in network namespaces of their own, joined by this one as a router."""

import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import count, cycle
from pathlib import Path
from typing import Any

from audit.shows.words import list_extents

Process = subprocess.Popen[bytes]
RELAY_PORT = 4100
BOOTSTRAP_COUNT = 6
BEHAVIOURS = (
    "hide_segments,ignore_control,ack_and_drop",
    "withhold,stale_head,drop_control",
    "alter,forge,replay,forge_control",
    "delay,lure,hide_segments",
)
VOLUNTEER_LIMITS = ("storage = false", "monthly_traffic_gb = 50")
COMMAND_TIMEOUT_S = 90
FIREWALL = """table inet audit {
  set isolated { type ipv4_addr; }
  set resetting { type ipv4_addr; }
  set side { type ipv4_addr; }
  set lossy { type ipv4_addr; }
  set without_relays { type ipv4_addr; }
  chain forward {
    type filter hook forward priority 0;
    ip daddr @isolated ip daddr @resetting reject with tcp reset;
    ip saddr @isolated drop; ip daddr @isolated drop;
    ip saddr @side ip daddr != @side drop; ip saddr != @side ip daddr @side drop;
    ip saddr @lossy numgen random mod 100 < 3 drop;
    ip saddr @without_relays tcp dport 4100 drop; ip daddr @without_relays tcp sport 4100 drop;
  }
}"""


def enter_namespaces() -> None:
    """Restarts this program as the first process of a PID namespace, with which all others end."""
    if os.getpid() != 1:
        options = ["--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *options, *sys.orig_argv])


@dataclass
class Relay:
    name: str
    host: str
    domain: str
    behaviours: str = ""
    limit: str = ""
    relay_id: str = ""
    process: Process | None = None


class Network:
    def __init__(self, directory: Path, binary_directory: Path) -> None:
        self.directory, self.binary_directory = directory, binary_directory
        self.relays: list[Relay] = []
        self.host_indexes = count()
        self.lock = threading.Lock()
        directory.mkdir(parents=True)
        self.history = (directory / "history.jsonl").open("ab", buffering=0)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        subprocess.run(["nft", FIREWALL], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def write_record(self, kind: str, **fields: Any) -> None:
        record = {"kind": kind, "time": round(time.time(), 3), **fields}
        self.history.write(json.dumps(record).encode() + b"\n")

    def create_host(self) -> str:
        """Returns the new host's address, which also names its namespace."""
        index = next(self.host_indexes)
        router, host = f"192.0.2.{2 * index + 2}", f"192.0.2.{2 * index + 3}"
        commands = f"""ip netns add {host}
            ip link add port{index} up type veth peer eth0 netns {host}
            ip address add {router}/31 dev port{index}
            printf '%s\\n' 'address add {host}/31 dev eth0' 'link set eth0 up' 'link set lo up' \\
                'route add default via {router}' | ip -n {host} -batch -"""
        subprocess.run(["sh", "-ec", commands], check=True)
        return host

    def update_set(self, verb: str, name: str, hosts: Iterable[str]) -> None:
        """Adds or deletes `hosts` in the set `name` of `FIREWALL`."""
        with self.lock:
            elements = ",".join(hosts)
            subprocess.run(
                ["nft", f"{verb} element inet audit {name} {{ {elements} }}"], check=True
            )

    def spawn_process(
        self, host: str, name: str, *words: object, binary: str = "gust", **options: Any
    ) -> Process:
        """Gives each `name` its own home directory and log, so that none shares a peer cache."""
        environment = {
            "HOME": str(self.directory / "homes" / name),
            "GUST_NETWORK": str(self.directory / "network.toml"),
            "TOKIO_WORKER_THREADS": "2",
        }
        prefix = ["/usr/bin/nsenter", f"--net=/run/netns/{host}"] if host else []
        command = [*prefix, str(self.binary_directory / binary), *map(str, words)]
        with (self.directory / f"{name}.log").open("ab") as log:
            options.setdefault("stdin", subprocess.DEVNULL)
            options.setdefault("stdout", log)
            options.setdefault("stderr", log)
            return subprocess.Popen(
                command, env=environment, cwd=self.directory, process_group=0, **options
            )

    def run_command(
        self, host: str, name: str, *words: object, timeout_s: float = COMMAND_TIMEOUT_S
    ) -> dict[str, Any]:
        """Returns the fields of a record. `exit_code` is None after a timeout."""
        start_time, pipe = time.time(), subprocess.PIPE
        process = self.spawn_process(host, name, *words, stdout=pipe, stderr=pipe)
        exit_code = None
        try:
            stdout, stderr = process.communicate(timeout=timeout_s)
            exit_code = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            stdout, stderr = process.communicate()
        output = {"extents": list_extents(stdout)} if "-" in words else {"stdout": stdout.decode()}
        result = {"name": name, "start_time": start_time, "exit_code": exit_code}
        return result | output | {"message": stderr.decode(errors="replace")}

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def run_offline(self, command_line: str) -> str:
        process = self.spawn_process("", "setup", *command_line.split(), stdout=subprocess.PIPE)
        stdout, _ = process.communicate()
        if process.returncode:
            raise RuntimeError(f"`gust {command_line}` exited {process.returncode}; see setup.log")
        return stdout.decode().strip()

    def start_relays(
        self, relay_count: int, lease: str, is_honest: bool, has_volunteers: bool
    ) -> None:
        """Unless `is_honest`, a fifth are malicious. Volunteers are two further fifths."""
        self.relays = [
            Relay(f"relay{index}", self.create_host(), f"domain{index}")
            for index in range(relay_count)
        ]
        for relay, behaviours in zip(self.relays[4::5], cycle(BEHAVIOURS)):
            relay.behaviours = "" if is_honest else behaviours
        for index, limit in enumerate(VOLUNTEER_LIMITS if has_volunteers else []):
            for relay in self.relays[index::5]:
                relay.limit = limit
        bootstrap = ",".join(f"{r.host}:{RELAY_PORT}" for r in self.relays[:BOOTSTRAP_COUNT])
        self.run_offline(f"network init --open --lease {lease} --bootstrap {bootstrap}")
        for relay in self.relays:
            self.create_relay_files(relay)
        for relay in self.relays:
            self.start_relay(relay)

    def create_relay_files(self, relay: Relay) -> None:
        (self.directory / relay.name).mkdir()
        config = self.directory / relay.name / "relay.toml"
        relay.relay_id = self.run_offline(
            f"relay init --config {config} --listen 0.0.0.0:{RELAY_PORT}"
            f" --public-address {relay.host}:{RELAY_PORT} --network {self.directory}/network.toml"
        )
        text = config.read_text().replace("storage = true\n", "")
        config.write_text(text.replace("#cores = 2", f"cores = 1\n{relay.limit}"))
        self.run_offline(
            f"network certify {relay.relay_id} --authority authority.key --domain {relay.domain}"
            f" --output {relay.name}/certificate.toml"
        )
        fields = {"name": relay.name, "domain": relay.domain, "limit": relay.limit}
        self.write_record("relay", relay_id=relay.relay_id, **fields)

    def start_relay(self, relay: Relay) -> None:
        words = ["--behaviours", relay.behaviours] if relay.behaviours else ["run"]
        words = ["relay", *words, "--config", f"{relay.name}/relay.toml"]
        binary = "gust-lab" if relay.behaviours else "gust"
        relay.process = self.spawn_process(relay.host, relay.name, *words, binary=binary)

    def kill_relay(self, relay: Relay) -> None:
        assert relay.process
        if relay.process.poll() is not None:
            self.write_record("relay_exit", name=relay.name, exit_code=relay.process.returncode)
        relay.process.kill()
        relay.process.wait()

    def signal_relay(self, relay: Relay, signal_number: int) -> None:
        assert relay.process
        relay.process.send_signal(signal_number)

    def replace_disk(self, relay: Relay, backup: Path | None = None) -> None:
        shutil.rmtree(self.directory / relay.name / "data")
        if backup:
            shutil.copytree(backup, self.directory / relay.name / "data")
