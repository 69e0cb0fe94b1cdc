#!/usr/bin/env python3
"""A revocation must arrive although other clients behind its address have filled limits.connections_per_address."""
import socket

from address_harness import set_source_address
from network_harness import create_network, list_domains, require_condition, run_scenario

CONNECTIONS_PER_ADDRESS = 256


def check_revocation():
    with create_network(list_domains(3, 3)) as network:
        network.start_network()
        set_source_address(network)
        sockets = []
        for relay in network.relays:
            sockets += [socket.create_connection(relay.address.split(":")) for _ in range(CONNECTIONS_PER_ADDRESS + 1)]
            sockets[-1].sendall(b"no priority")
            require_condition(sockets[-1].recv(12) == b"HTTP/1.1 503", "the address is at its limit")
        network.revoke_keys()
        lines = [line for relay in network.relays for line in str(relay.query_admin("/metrics")).splitlines()]
        refusal_count = sum(int(line.split()[1]) for line in lines if line.startswith("gust_refused_connections_total"))
        return refusal_count != 3, f"the relays refused {refusal_count - 3} connections of the command"


run_scenario(check_revocation)
