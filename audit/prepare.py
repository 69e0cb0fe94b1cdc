"""Writes a deployment directory: the plan, keys, certificates and the network file."""

import argparse
import subprocess
from pathlib import Path

from audit.plan import Plan, Relay
from audit.scenarios import SCENARIOS, Builder

BOOTSTRAP_COUNT = 8


def prepare_deployment(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.deployment.resolve()
    directory.mkdir(parents=True)

    def run_gust(command_line: str) -> str:
        command = [arguments.gust.resolve(), *command_line.split()]
        return subprocess.check_output(
            command, cwd=directory, text=True, stderr=subprocess.DEVNULL
        ).strip()

    relays = []
    for index in range(arguments.relay_count):
        host = arguments.relay_hosts[index % len(arguments.relay_hosts)]
        address = f"{host}:{arguments.base_port + index}"
        relays.append(Relay(f"relay{index}", host, address, is_malicious=index % 5 == 4))
    plan = Plan(arguments.scenario, relays, arguments.client_hosts, arguments.base_port)
    SCENARIOS[plan.scenario](Builder(plan, arguments.viewer_count, arguments.seed))

    bootstrap = ",".join(relay.address for relay in relays[:BOOTSTRAP_COUNT])
    run_gust(f"network init --open --bootstrap {bootstrap}")
    for relay in relays:
        (directory / relay.name).mkdir()
        relay.relay_id = run_gust(
            f"relay init --config {relay.name}/relay.toml --public-address {relay.address}"
        )
        run_gust(
            f"network certify {relay.relay_id} --authority authority.key --domain {relay.host}"
            f" --weight-mbit {plan.relay_bandwidth_mbit or 100}"
            f" --output {relay.name}/certificate.toml"
        )
    for channel in plan.channel_ids:
        plan.channel_ids[channel] = run_gust(f"key generate --output {channel}.identity")
        run_gust(
            f"key delegate --identity {channel}.identity --network network.toml"
            f" --output {channel}.session"
        )
    plan.save(directory / "plan.json")
