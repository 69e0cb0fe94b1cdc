"""Faults of relays, one at a time. The disk faults stay within what docs/storage.md allows."""

import random
import shutil
import signal
import time
from collections.abc import Callable

from audit.shows.network import Network, Relay

REPAIR_TIME_S = 30


class RelayFaults:
    def __init__(self, network: Network, generator: random.Random, hosts: list[str]) -> None:
        self.network, self.generator, self.client_hosts = network, generator, hosts
        self.faults: dict[str, Callable[[], None]] = {
            "kill_fifth": lambda: self.restart_relays(self.sample_fifth(), 25),
            "pause_fifth": lambda: self.pause_relays(self.sample_fifth(), 25),
            "isolate_fifth": lambda: self.drop_packets("isolated", self.sample_fifth(), [], 25),
            "kill_all": lambda: self.restart_relays(network.relays, generator.choice([0, 3, 12])),
            "pause_all": lambda: self.pause_relays(network.relays, generator.choice([3, 12])),
            "partition": self.partition_network,
            "erase": self.erase_disks,
            "restore": self.restore_disks,
            "replace": self.replace_relay,
            "damage": lambda: self.restart_relays(self.sample_honest(2), 1, self.damage_disk),
        }

    def run_faults(self, names: list[str], end_time: float) -> None:
        while names and time.time() < end_time:
            time.sleep(self.generator.uniform(8, 20))
            name, start_time = self.generator.choice(names), time.time()
            self.faults[name]()
            self.network.write_record("fault", name=name, start_time=start_time)
            if name in ("erase", "restore", "damage"):
                time.sleep(REPAIR_TIME_S - 8)

    def sample_honest(self, relay_count: int) -> list[Relay]:
        honest = [relay for relay in self.network.relays if not relay.behaviours]
        return self.generator.sample(honest, relay_count)

    def sample_fifth(self) -> list[Relay]:
        return self.sample_honest(len(self.network.relays) // 5)

    def restart_relays(
        self, relays: list[Relay], duration_s: float, change: Callable[[Relay], None] | None = None
    ) -> None:
        for relay in relays:
            self.network.kill_relay(relay)
            if change:
                change(relay)
        time.sleep(duration_s)
        for relay in relays:
            self.network.start_relay(relay)

    def pause_relays(self, relays: list[Relay], duration_s: float) -> None:
        for relay in relays:
            self.network.signal_relay(relay, signal.SIGSTOP)
        time.sleep(duration_s)
        for relay in relays:
            self.network.signal_relay(relay, signal.SIGCONT)

    def drop_packets(
        self, name: str, relays: list[Relay], clients: list[str], duration_s: float
    ) -> None:
        hosts = [relay.host for relay in relays] + clients
        self.network.update_set("add", name, hosts)
        time.sleep(duration_s)
        self.network.update_set("delete", name, hosts)

    def partition_network(self) -> None:
        relay_count = len(self.network.relays)
        side_size = self.generator.choice([3, relay_count // 3, relay_count // 2])
        relays = self.generator.sample(self.network.relays, side_size)
        clients = self.generator.sample(self.client_hosts, len(self.client_hosts) // 2)
        self.drop_packets("side", relays, clients, self.generator.choice([8, 30]))

    def erase_disks(self) -> None:
        self.restart_relays(self.sample_honest(2), 1, self.network.replace_disk)

    def damage_disk(self, relay: Relay) -> None:
        """Truncates each file of the data directory, or overwrites a few stretches of it."""
        paths = (self.network.directory / relay.name / "data").rglob("*")
        for path in sorted(path for path in paths if path.is_file() and path.stat().st_size):
            size, kind = path.stat().st_size, self.generator.choice(["truncate", "zero", "random"])
            with path.open("r+b") as file:
                if kind == "truncate":
                    file.truncate(self.generator.randrange(size))
                    continue
                for length in (1, 64, 4096):
                    file.seek(self.generator.randrange(size))
                    file.write(
                        bytes(length) if kind == "zero" else self.generator.randbytes(length)
                    )

    def restore_disks(self) -> None:
        relays, backups = self.sample_honest(2), self.network.directory / "backups"
        self.restart_relays(relays, 0, self.copy_disk)
        time.sleep(20)
        self.restart_relays(
            relays, 1, lambda relay: self.network.replace_disk(relay, backups / relay.name)
        )
        shutil.rmtree(backups)

    def copy_disk(self, relay: Relay) -> None:
        directory = self.network.directory
        shutil.copytree(directory / relay.name / "data", directory / "backups" / relay.name)

    def replace_relay(self) -> None:
        """Runs `gust relay leave`, and starts a relay with a new key at the same address."""
        [relay] = self.sample_honest(1)
        config = f"{relay.name}/relay.toml"
        process = self.network.spawn_process(
            relay.host, f"{relay.name}.leave", "relay", "leave", "--config", config
        )
        start_time = time.time()
        while process.poll() is None and time.time() < start_time + 60:
            time.sleep(0.2)
        self.network.write_record("leave", exit_code=process.poll(), start_time=start_time)
        process.kill()
        self.network.kill_relay(relay)
        relay.name += "n"
        self.network.create_relay_files(relay)
        self.network.start_relay(relay)
