"""Rate-limited client links: a network namespace behind a veth pair with a `tbf` queue in each direction."""
import itertools
import os
import subprocess
import sys
from pathlib import Path

from client_harness import wait_until

LINK_INDICES = itertools.count(1)


def enter_network_namespace():
    """Execute the script again in a network namespace of its own."""
    if "LINK_HARNESS_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], os.environ | {"LINK_HARNESS_NAMESPACE": "1"})
    run_command("ip link set lo up")


def run_command(command, prefix=()):
    subprocess.run([*prefix, *command.split()], check=True, stdout=subprocess.DEVNULL)


class Link:
    """A process started with `prefix` reaches the loopback relays only through this link."""

    def __init__(self, cluster, down_kbit, up_kbit, queue_ms=200):
        index = next(LINK_INDICES)
        self.name, self.queue_ms, self.client_address = f"link{index}", queue_ms, f"10.77.{index}.2"
        holder = cluster.spawn_process("unshare", "--net", "sleep", "3600")
        wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5, "the network namespace")
        self.prefix = ("nsenter", "--net", "--target", str(holder.pid))
        run_command(f"ip link add {self.name} type veth peer name uplink netns {holder.pid}")
        for prefix, device, host in (((), self.name, 1), (self.prefix, "uplink", 2)):
            run_command(f"ip address add 10.77.{index}.{host}/24 dev {device}", prefix)
            run_command(f"ip link set {device} gso_max_segs 1 up", prefix)
            run_command(f"sysctl -w net.ipv4.conf.{device}.route_localnet=1", prefix)
        run_command(f"ip route add 127.0.0.0/8 via 10.77.{index}.1", self.prefix)
        self.set_rates(down_kbit, up_kbit)

    def set_rates(self, down_kbit, up_kbit):
        for prefix, device, rate_kbit in (((), self.name, down_kbit), (self.prefix, "uplink", up_kbit)):
            run_command(f"tc qdisc replace dev {device} root tbf rate {rate_kbit}kbit burst {max(6000, rate_kbit * 2)} latency {self.queue_ms}ms", prefix)

    def get_byte_counts(self):
        """Return the bytes that the client has received and sent."""
        line = next(line for line in Path("/proc/self/net/dev").read_text().splitlines() if line.strip().startswith(f"{self.name}:"))
        fields = line.split(":")[1].split()
        return int(fields[8]), int(fields[0])
