"""A file exits 0 without the end of the segment in which a standby took over. Takes about 60 s.

The primary is cut off and paused within one segment, and saves the rest of it after its return.
"""
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client_harness import GUST, require, run_script, wait_until

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from audit.shows.channel import Channel
from audit.shows.history import load_lines
from audit.shows.network import Network

CHANNEL_COUNT = 4


def wait_for_saves(channel, run, save_count):
    """Waits until `run` has saved `save_count` more segments."""
    def count_saves():
        events = load_lines(channel.network.directory / f"{channel.name}.run{run.index}.events")
        return sum(event["event"] == "saved" for event in events)

    expected_count = count_saves() + save_count
    wait_until(lambda: count_saves() >= expected_count, 80, f"{save_count} saves of run {run.index}")


def check_channel(channel):
    client, first_sequence = channel.client_hosts[0], int(time.time())
    with ThreadPoolExecutor() as executor:
        words = ("watch", channel.channel_id, "--lossless", "--output", "-")
        viewer = executor.submit(channel.run_command, client, f"{channel.name}.viewer", *words, timeout_s=100)
        primary = channel.start_run(channel.host, channel.state)
        wait_for_saves(channel, primary, 2)
        standby = channel.start_run(channel.standby_host, f"{channel.name}.standby")
        wait_for_saves(channel, primary, 3)
        time.sleep(0.3)
        channel.isolate_host(True)
        time.sleep(0.3)
        primary.process.send_signal(signal.SIGSTOP)
        wait_for_saves(channel, standby, 2)
        channel.isolate_host(False)
        primary.process.send_signal(signal.SIGCONT)
        time.sleep(4)
        primary.stop.set()
        channel.finish_run(standby)
        channel.wait_for_exit(primary)
    recording, viewed = f"{channel.name}.gust", viewer.result()
    result = channel.run_command(client, "fetch", "fetch", channel.channel_id, "--from", first_sequence, "--output", recording)
    require(result["exit_code"] in (0, 4), result["message"])
    fetched = channel.run_command(client, "verify", "verify", recording, "--channel", channel.channel_id, "--output", "-")
    print(f"{channel.name}: the file exited {viewed['exit_code']} with {viewed['extents']}, and a fetch has {fetched['extents']}")
    return viewed["exit_code"] == 0 and viewed["extents"][0][2] < fetched["extents"][0][2]


def check_files():
    require(os.getppid() <= 1, "run this through audit.known_issues, which isolates its network")
    network = Network(Path("network").resolve(), Path(GUST).parent)
    network.create_relays(6, "30m")
    for relay in network.relays:
        network.start_relay(relay)
    client = network.create_host()
    channels = [Channel(network, f"channel{index}", 0, [client]) for index in range(CHANNEL_COUNT)]
    for channel in channels:
        channel.key_options = ["--identity", channel.identity]
        network.update_set("add", "resetting", [channel.host])
    with ThreadPoolExecutor(CHANNEL_COUNT) as executor:
        return any(list(executor.map(check_channel, channels)))


run_script(check_files)
