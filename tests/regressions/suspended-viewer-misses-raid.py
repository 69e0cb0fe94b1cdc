#!/usr/bin/env python3
"""A file viewer whose machine is suspended during a raid must get the target from the time of the raid."""
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import list_record_ranges, require, run_script, start_cluster, wait_until


def check_target_start():
    with start_cluster() as cluster:
        library_path, suspend_path, output_path = (cluster.directory / name for name in ("suspend_clock.so", "suspend", "output"))
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_name("suspend_clock.c")], check=True)
        (channel, identity), (target, target_identity) = cluster.create_channel(), cluster.create_channel("target")
        environment = cluster.environment | {"LD_PRELOAD": str(library_path), "SUSPEND_FILE": str(suspend_path)}
        viewer = cluster.start_client("watch", channel, "--output", output_path, env=environment)
        cluster.start_publisher(identity, 600)
        target_publisher = cluster.start_publisher(target_identity, 600, tag=b"B")
        wait_until(lambda: viewer.get_state() == "live" and target_publisher.read_events("saved"), 60, "two live channels")
        viewer.process.send_signal(signal.SIGSTOP)
        stopped_at_s = time.monotonic()
        result = cluster.run_gust("raid", target, "--identity", identity, "--network", cluster.network)
        require(result.returncode == 0, result.stderr)
        raid_index = len(target_publisher.data) // 10_000
        time.sleep(10)
        suspend_path.write_bytes(bytes(int(time.monotonic() - stopped_at_s - 0.2)))
        viewer.process.send_signal(signal.SIGCONT)

        def list_target_starts():
            return [first for tag, first, _ in list_record_ranges(output_path.read_bytes(), 10_000) if tag == "B"]

        wait_until(list_target_starts, 60, "the target's records")
        print(f"the raid was at record {raid_index}, and the file has the target from {list_target_starts()}")
        return list_target_starts()[0] > raid_index


run_script(check_target_start)
