"""Puts the clients behind one address that is not loopback."""
import socket

from network_harness import require_condition

SOURCE_ADDRESS = "192.0.2.1"


def set_source_address(network):
    """Gives every further connection to 127.0.0.1 the source SOURCE_ADDRESS."""
    require_condition(not network.run_process("ip", "route").stdout, "the script needs its own network namespace")
    network.run_process("ip", "address", "add", SOURCE_ADDRESS, "dev", "lo")
    network.run_process("sysctl", "net.ipv4.conf.lo.route_localnet=1")
    network.run_process("ip", "route", "replace", "local", "127.0.0.1", "dev", "lo", "src", SOURCE_ADDRESS, "table", "local")
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()):
        require_condition(server.accept()[1][0] == SOURCE_ADDRESS, f"connections come from {SOURCE_ADDRESS}")
