"""Forwards TCP connections to the port in argument 1, and prints its own port.

After SIGUSR1, what the server sends is limited to the bits a second in argument 2. SIGUSR2
lifts that. The link's queue is the receive buffer. Its size is fixed, which Node.js cannot do:
Linux would grow it to megabytes.
"""

import contextlib
import signal
import socket
import sys
import threading
import time

# Linux doubles it, which gives the size at which a receive buffer starts.
QUEUE_BYTES = 65_536
PACKET_BYTES = 1448
# The link makes up for this much lateness of its own timer.
CATCH_UP_SECONDS = 0.05


class Link:
    """A bottleneck whose connections take turns, a packet at a time."""

    def __init__(self, bits_per_second: float) -> None:
        self.is_limited = False
        self._seconds_per_byte = 8 / bits_per_second
        self._idle_time = 0.0
        self._lock = threading.Lock()

    def wait_for_transmission(self, byte_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._idle_time = (
                max(self._idle_time, now - CATCH_UP_SECONDS) + byte_count * self._seconds_per_byte
            )
            delay_seconds = self._idle_time - now
        time.sleep(max(delay_seconds, 0))


def forward_data(source: socket.socket, target: socket.socket, link: Link | None) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(PACKET_BYTES if link and link.is_limited else QUEUE_BYTES):
            if link and link.is_limited:
                link.wait_for_transmission(len(data))
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def serve_connections(target_port: int, link: Link) -> None:
    signal.signal(signal.SIGUSR1, lambda *_: setattr(link, "is_limited", True))
    signal.signal(signal.SIGUSR2, lambda *_: setattr(link, "is_limited", False))
    listener = socket.create_server(("127.0.0.1", 0))
    print(f"port {listener.getsockname()[1]}", file=sys.stderr, flush=True)
    while True:
        client, server = listener.accept()[0], socket.socket()
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, QUEUE_BYTES)
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, PACKET_BYTES)
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server.connect(("127.0.0.1", target_port))
        threading.Thread(target=forward_data, args=(client, server, None)).start()
        threading.Thread(target=forward_data, args=(server, client, link)).start()


serve_connections(int(sys.argv[1]), Link(float(sys.argv[2])))
