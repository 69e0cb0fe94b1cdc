"""Command line: python3 -m audit.shows record|check. `record` needs root."""

import argparse
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.shows.channel import Channel
from audit.shows.check import report_run
from audit.shows.directory import record_directory
from audit.shows.faults import RelayFaults
from audit.shows.network import Network, enter_namespaces

SETTLE_TIME_S = 15


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit.shows", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record a run, and check it")
    check = commands.add_parser("check", help="check a recorded run")
    record.add_argument("binary_directory", type=Path, help="holds gust and gust-lab")
    for command in (record, check):
        command.add_argument("output_directory", type=Path)
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--duration", type=int, default=150, help="of the faults, in seconds")
    record.add_argument("--relay-count", type=int, default=15)
    record.add_argument("--channel-count", type=int, default=8)
    record.add_argument("--lease", default="30m")
    record.add_argument("--honest", action="store_true", help="run no malicious fifth")
    record.add_argument(
        "--volunteers", action="store_true", help="a fifth without storage, and one with a quota"
    )
    record.add_argument("--faults", nargs="*", help="of relays; all by default")
    record.add_argument("--stories", nargs="+", help="of publishers; all by default")
    return parser.parse_args()


def record_run(arguments: argparse.Namespace) -> None:
    network = Network(arguments.output_directory.resolve(), arguments.binary_directory.resolve())
    network.start_relays(
        arguments.relay_count, arguments.lease, arguments.honest, arguments.volunteers
    )
    client_hosts = [network.create_host() for _ in range(4)]
    time.sleep(5)
    channels = [
        Channel(network, f"channel{index}", arguments.seed, client_hosts)
        for index in range(arguments.channel_count)
    ]
    publisher_hosts = [channel.host for channel in channels]
    faults = RelayFaults(network, random.Random(arguments.seed), client_hosts + publisher_hosts)
    fault_names = list(faults.faults) if arguments.faults is None else arguments.faults
    story_names = arguments.stories or list(channels[0].stories)
    end_time = time.time() + arguments.duration
    network.write_record("start", is_honest=arguments.honest)
    for channel in channels:
        threading.Thread(target=channel.run_probes, args=[end_time], daemon=True).start()
    threading.Thread(target=record_directory, args=[network, client_hosts[0]], daemon=True).start()
    with ThreadPoolExecutor(len(channels)) as executor:
        results = executor.map(lambda channel: channel.run_stories(story_names, end_time), channels)
        faults.run_faults(fault_names, end_time - 20)
        list(results)
        time.sleep(SETTLE_TIME_S)
        list(executor.map(Channel.run_final_probes, channels))
    for relay in network.relays:
        network.kill_relay(relay)
    network.write_record("end")


arguments = parse_arguments()
if arguments.command == "record":
    enter_namespaces()
    record_run(arguments)
sys.exit(report_run(arguments.output_directory))
