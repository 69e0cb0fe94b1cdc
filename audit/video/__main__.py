"""Command line: python3 -m audit.video record|check. `record` needs root, ffmpeg and Chromium."""

import argparse
import random
import shutil
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit.shows.faults import RelayFaults
from audit.shows.network import Network, enter_namespaces
from audit.video.channel import FFMPEG, ROUTES, Channel
from audit.video.check import report_run
from audit.video.clips import encode_clip

STATUS_INTERVAL_S = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit.video", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record a run, and check it")
    check = commands.add_parser("check", help="check a recorded run")
    record.add_argument("binary_directory", type=Path, help="holds gust and gust-lab")
    for command in (record, check):
        command.add_argument("output_directory", type=Path)
    record.add_argument("--seed", type=int, default=1)
    record.add_argument("--duration", type=int, default=150, help="in seconds, at most 270")
    record.add_argument("--relay-count", type=int, default=15)
    record.add_argument("--routes", nargs="+", choices=ROUTES, default=["rtmp", "srt"])
    record.add_argument("--whip-ffmpeg", help="version 8 or later, for the route `whip`")
    record.add_argument("--browser-count", type=int, default=1)
    record.add_argument("--faults", nargs="*", help="of relays; all by default")
    record.add_argument("--stories", nargs="*", help="of encoders and publishers; all by default")
    return parser.parse_args()


def record_statuses(channels: list[Channel], host: str) -> None:
    while True:
        for channel in channels:
            time.sleep(STATUS_INTERVAL_S)
            channel.record_status(host)


def record_run(arguments: argparse.Namespace) -> None:
    network = Network(arguments.output_directory.resolve(), arguments.binary_directory.resolve())
    names = [f"{route}{index}" for index, route in enumerate(arguments.routes)]
    network.start_relays(arguments.relay_count, "30m", is_honest=False, has_volunteers=False)
    for index, name in enumerate(names):
        codec = "libopus" if name.startswith("whip") else "aac"
        encode_clip(network.directory / f"{name}.clip.mp4", index, arguments.duration, codec)
    viewer_hosts = [network.create_host() for _ in names]
    network.run_command(viewer_hosts[0], "export", "player", "export", "--output", "site")
    shutil.copy(Path(__file__).with_name("page.html"), network.directory / "site")
    channels = [
        Channel(
            network,
            name,
            route,
            arguments.seed,
            arguments.whip_ffmpeg if route == "whip" else FFMPEG,
        )
        for name, route in zip(names, arguments.routes, strict=True)
    ]
    for index, (channel, host) in enumerate(zip(channels, viewer_hosts, strict=True)):
        channel.start_viewers(host)
        if index < arguments.browser_count:
            channel.start_browser(host)
    faults = RelayFaults(network, random.Random(arguments.seed), viewer_hosts)
    fault_names = list(faults.faults) if arguments.faults is None else arguments.faults
    stories = list(channels[0].stories) if arguments.stories is None else arguments.stories
    time.sleep(5)
    network.write_record("start", channels=names, duration_s=arguments.duration)
    threading.Thread(target=record_statuses, args=[channels, viewer_hosts[0]], daemon=True).start()
    with ThreadPoolExecutor(len(channels)) as executor:
        results = [
            executor.submit(channel.run_show, arguments.duration, stories, host)
            for channel, host in zip(channels, viewer_hosts, strict=True)
        ]
        faults.run_faults(fault_names, time.time() + arguments.duration - 50)
        for result in results:
            result.result()
        list(executor.map(Channel.fetch_video, channels, viewer_hosts))
    for relay in network.relays:
        network.kill_relay(relay)
    network.write_record("end")


arguments = parse_arguments()
if arguments.command == "record":
    enter_namespaces()
    record_run(arguments)
sys.exit(report_run(arguments.output_directory))
