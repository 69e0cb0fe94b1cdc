#!/usr/bin/env python3
"""Compares WebSocket and WebTransport on an emulated path. Run it with `unshare --net`."""

import argparse
import fcntl
import os
import queue
import random
import struct
import subprocess
import threading
import time

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def start_reflector(delay_s: float, loss_share: float) -> None:
    """Returns each packet for 10.9.0.2 to this host as if from there, which changes no checksum."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"path", IFF_TUN_NO_PI))
    run_commands("ip address add 10.9.0.1/24 dev path", "ip link set path up txqueuelen 5000")
    packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read_packets() -> None:
        while packet := os.read(device, 2000):
            if packet[0] >> 4 == 4 and random.random() >= loss_share:
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                packets.put((time.monotonic() + delay_s, swapped))

    def write_packets() -> None:
        while True:
            due_time, packet = packets.get()
            if (remaining_s := due_time - time.monotonic()) > 0:
                time.sleep(remaining_s)
            os.write(device, packet)

    for target in (read_packets, write_packets):
        threading.Thread(target=target, daemon=True).start()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="target/release/examples/browser_transports")
    parser.add_argument("--clients", default="1")
    parser.add_argument("--mbit", default="10")
    parser.add_argument("--part-ms", default="200")
    parser.add_argument("--seconds", default="20")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--link-mbit", help="a bottleneck with 100 ms of queue; needs a round trip")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    # The first command fails outside a new namespace, where the device has that address already.
    run_commands("ip address add 127.0.0.1/8 dev lo", "ip link set lo up mtu 1500")
    if options.round_trip_ms:
        start_reflector(options.round_trip_ms / 2000, options.loss_percent / 100)
    else:
        run_commands("ip address add 10.9.0.2/32 dev lo")
    if options.link_mbit:
        shaping = f"rate {options.link_mbit}mbit burst 4kb latency 100ms"
        run_commands(f"tc qdisc replace dev path root tbf {shaping}")
    workload = f"{options.clients} {options.mbit} {options.part_ms} {options.seconds}"
    for transport in ["wss", "webtransport"] * options.runs:
        run_commands(f"{options.program} {transport} {workload}")


if __name__ == "__main__":
    main()
