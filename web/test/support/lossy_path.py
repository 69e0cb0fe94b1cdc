"""Delays and drops the loopback packets from and to the ports in the arguments, until it is killed.

Each direction adds 35 to 65 ms, keeps the order and loses 1%. It needs a network namespace
of its own, and no netem in the kernel.
"""

import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque

DELAY_RANGE_SECONDS = (0.035, 0.065)
LOSS_SHARE = 0.01
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001


def route_ports(ports: list[int]) -> int:
    """Sends the packets of `ports` to a TUN device, and returns its descriptor."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"path0", IFF_TUN_WITHOUT_PACKET_INFO))
    commands = [
        "sysctl -q net.ipv4.conf.path0.route_localnet=1 net.ipv4.conf.path0.accept_local=1",
        "sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.path0.rp_filter=0",
        "ip link set path0 up",
        "ip route add default dev path0 src 127.0.0.1 table 100",
        # Only the rule for local addresses survives a flush, and it must follow the new ones.
        "ip rule flush",
        "ip rule add priority 30 lookup local",
        "ip rule add priority 40 lookup main",
        "ip rule del priority 0 2>/dev/null || true",
        *(
            f"ip rule add priority 20 iif lo {side} {port} lookup 100"
            for port in ports
            for side in ("sport", "dport")
        ),
    ]
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True)
    return device


def forward_packets(device: int) -> None:
    # By source and destination port.
    queues: dict[bytes, deque[tuple[float, bytes]]] = {}
    while True:
        due_time = min((queue[0][0] for queue in queues.values() if queue), default=None)
        timeout = None if due_time is None else max(due_time - time.monotonic(), 0)
        if select.select([device], [], [], timeout)[0]:
            packet = os.read(device, 2048)
            if random.random() >= LOSS_SHARE:
                entry = (time.monotonic() + random.uniform(*DELAY_RANGE_SECONDS), packet)
                queues.setdefault(packet[20:24], deque()).append(entry)
        for queue in queues.values():
            while queue and queue[0][0] <= time.monotonic():
                os.write(device, queue.popleft()[1])


tun_device = route_ports([int(argument) for argument in sys.argv[1:]])
print("ready", file=sys.stderr, flush=True)
forward_packets(tun_device)
