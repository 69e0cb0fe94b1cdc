"""Replaces every relay of a network of 30 under load, two at a time and 30 s apart. Nobody denies a relay or edits a file.

Each relay is killed and its disk erased. Only the seed list is exported again, as by a timer. Throughout, cold clients
fetch every saved segment, and viewers follow the first minute's links. It takes about nine minutes, and exits 1 on a miss.
"""
import functools
import http.server
import re
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "regressions"))
from network_harness import (
    Relay,
    create_network,
    list_domains,
    log_message,
    run_scenario,
    wait_until,
)

RELAY_COUNT, DOMAIN_COUNT = 30, 10
BATCH_SIZE, BATCH_INTERVAL_S = 2, 30
LEASE_S, EXPORT_INTERVAL_S = 30, 10
CHANNEL_COUNT, VIEWERS_PER_CHANNEL, BYTES_PER_S = 3, 5, 100_000
FETCH_INTERVAL_S, JOIN_TIMEOUT_S = 5, 10
SHOW_DURATION_S = (RELAY_COUNT // BATCH_SIZE + 2) * BATCH_INTERVAL_S


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *arguments):
        pass


def start_loop(action, interval_s, stop_event):
    def repeat_action():
        while not stop_event.wait(interval_s):
            action()

    thread = threading.Thread(target=repeat_action, daemon=True)
    thread.start()
    return thread


def serve_seed_list(network):
    """Names a local web server as the network's seed, and returns the function that exports the list to it."""
    site_directory = network.directory / "site"
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), functools.partial(QuietHandler, directory=site_directory))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    export_list = functools.partial(network.run_gust, "player", "export", "--network", network.network_path, "--output", site_directory,
                                    environment=network.create_home("exporter"), exit_code=None)
    export_list(exit_code=0)
    text = re.sub(r"(?m)^seeds = .*\n", "", network.network_path.read_text())
    network.network_path.write_text(f'{text}seeds = ["http://127.0.0.1:{server.server_port}/seeds.txt"]\n')
    return export_list


class Show:
    def __init__(self, network, index):
        self.network, self.fetch_results, self.join_times_s = network, [], []
        identity_path = network.directory / f"identity-{index}.key"
        self.channel = network.run_gust("key", "generate", "--output", identity_path).stdout.strip()
        network.identity_path = identity_path
        self.publisher = network.start_publisher(SHOW_DURATION_S, BYTES_PER_S)
        wait_until(self.publisher.list_saved, 30, "the first save")
        self.link = re.search(r"gust://\S+", self.publisher.log_path.read_text())[0]
        self.viewers = [self.start_viewer()[1] for _ in range(VIEWERS_PER_CHANNEL)]

    def start_viewer(self):
        """Starts a viewer that has only the link, and returns its process and the path of its events."""
        name = f"viewer-{time.monotonic_ns()}"
        events_path = self.network.directory / f"{name}.jsonl"
        events_path.touch()
        return self.network.spawn_process(self.network.binary, "watch", self.link, "--output", "-", "--events", events_path,
                                          environment=self.network.create_home(name)), events_path

    def measure_join(self):
        started_at = time.monotonic()
        process, events_path = self.start_viewer()
        while (join_time_s := time.monotonic() - started_at) < JOIN_TIMEOUT_S and '"play"' not in events_path.read_text():
            time.sleep(0.05)
        process.kill()
        self.join_times_s.append(join_time_s)

    def fetch_saved(self):
        saved = self.publisher.list_saved()
        saved_bytes = (len(saved) - 2) * BYTES_PER_S
        result = self.network.fetch_payload("--from", saved[0], "--to", saved[-1], channel=self.channel)
        is_complete = result.exit_code == 0 and len(result.payload) >= saved_bytes and self.publisher.payload.startswith(result.payload)
        if not is_complete:
            log_message(f"the fetch of {len(saved)} saved segments failed: {result}")
        self.fetch_results.append((is_complete, result.duration_s))

    def count_viewer_events(self, pattern):
        return sum(events_path.read_text().count(pattern) for events_path in self.viewers)


def replace_relays(network, relays):
    for relay in relays:
        relay.stop_process()
        relay.erase_disk()
    for relay in relays:
        successor = Relay(network, len(network.relays), relay.domain)
        network.relays.append(successor)
        successor.create_files()
        successor.start_process()
    log_message(f"replaced relays {[relay.index for relay in relays]}")


def replace_every_relay():
    with create_network(list_domains(RELAY_COUNT, DOMAIN_COUNT)) as network:
        network.network_path.write_text(f"{network.network_path.read_text()}lease_seconds = {LEASE_S}\n")
        network.start_network()
        stop_event = threading.Event()
        start_loop(serve_seed_list(network), EXPORT_INTERVAL_S, stop_event)
        shows = [Show(network, index) for index in range(CHANNEL_COUNT)]
        threads = [start_loop(show.fetch_saved, FETCH_INTERVAL_S, stop_event) for show in shows]
        started_at = time.monotonic()
        for first_index in range(0, RELAY_COUNT, BATCH_SIZE):
            time.sleep(max(0, started_at + (first_index // BATCH_SIZE + 1) * BATCH_INTERVAL_S - time.monotonic()))
            replace_relays(network, network.relays[first_index:first_index + BATCH_SIZE])
            shows[first_index % CHANNEL_COUNT].measure_join()
        for show in shows:
            show.measure_join()
        gap_count = sum(show.count_viewer_events('"gap"') for show in shows)
        stall_count = sum(show.count_viewer_events('"stalled"') for show in shows)
        for show in shows:
            show.publisher.wait_for_exit(3 * BATCH_INTERVAL_S)
        stop_event.set()
        for thread in threads:
            thread.join()
        default_results = [network.fetch_payload(channel=show.channel) for show in shows]
        default_count = sum(result.exit_code == 0 and result.payload == show.publisher.payload
                            for show, result in zip(shows, default_results, strict=True))
        fetches = [result for show in shows for result in show.fetch_results]
        complete_count = sum(is_complete for is_complete, _ in fetches)
        max_join_s = max(join_time_s for show in shows for join_time_s in show.join_times_s)
        has_miss = complete_count < len(fetches) or default_count < CHANNEL_COUNT or max_join_s >= JOIN_TIMEOUT_S
        return has_miss, (f"{complete_count} of {len(fetches)} fetches complete, the slowest in {max(seconds for _, seconds in fetches):.1f} s; "
                          f"{default_count} of {CHANNEL_COUNT} default fetches exact; slowest join by an old link {max_join_s:.1f} s; "
                          f"{CHANNEL_COUNT * VIEWERS_PER_CHANNEL} viewers had {gap_count} gaps and {stall_count} stalls")


run_scenario(replace_every_relay)
