"""A second encoder that reaches three relays of a connected network must wait for the live primary. --control: it reaches all relays."""
import subprocess
import time

from network_harness import IS_CONTROL, create_network, list_domains, run_scenario, wait_until

STANDBY_GID, CHANNEL_COUNT = 1234, 16


def run_standbys():
    with create_network(list_domains(32, 32)) as network:
        network.start_network()
        if not IS_CONTROL:
            ports = ",".join(relay.address.split(":")[1] for relay in network.relays[3:])
            rule = f"meta skgid {STANDBY_GID} tcp dport {{{ports}}} drop"
            subprocess.run(["nft", "-f", "-"], text=True, check=True,
                           input=f"table inet outage {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n")
        paths, primaries, standbys = [network.directory / f"{index}.key" for index in range(CHANNEL_COUNT)], [], []
        for network.identity_path in paths:
            network.run_gust("key", "generate", "--output", network.identity_path)
            primaries.append(network.start_publisher(300, 1000, environment=network.create_home("primary")))
        wait_until(lambda: all(len(primary.list_saved()) >= 2 for primary in primaries), 40, "the primaries save")
        for network.identity_path in paths:
            standbys.append(network.start_publisher(300, 1000, group=STANDBY_GID))
        time.sleep(22)
        started_count = sum(bool(standby.read_events("published")) for standby in standbys)
        return started_count > 0, f"{started_count} of {CHANNEL_COUNT} standbys signed beside a live primary"


run_scenario(run_standbys)
