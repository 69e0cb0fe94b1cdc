"""A lossless pipe's reader blocks across a raid. The viewer must get the target's video from the raid on, and exit."""
import os
import subprocess
import time
from client_harness import IS_CONTROL, list_record_ranges, require, run_script, start_cluster

TARGET_DURATION_S = int(os.environ.get("TARGET_DURATION_S", 18))  # At 28, the target outlasts the blocked reader.


def check_raid():
    with start_cluster() as cluster:
        (channel, identity), (target, target_identity) = cluster.create_channel(), cluster.create_channel("target")
        viewer = cluster.start_client("watch", channel, "--lossless", "--output", "-", stdout=subprocess.PIPE)
        if IS_CONTROL:
            viewer.start_reader()
        publisher = cluster.start_publisher(identity, 10)
        target_publisher = cluster.start_publisher(target_identity, TARGET_DURATION_S, tag=b"Z")
        time.sleep(8)
        require(cluster.run_gust("raid", target, "--identity", identity, "--network", cluster.network).returncode == 0, "gust raid failed")
        time.sleep(14)
        if not IS_CONTROL:
            viewer.start_reader()
        require(publisher.wait_for_exit(20) == 0 and target_publisher.wait_for_exit(20) == 0, "a publisher did not exit 0")
        exit_code = viewer.wait_for_exit(float(os.environ.get("EXIT_TIMEOUT_S", 20)))
        require(viewer.read_events("raid"), "the viewer reported no raid")
        ranges = list_record_ranges(bytes(viewer.data), 10_000)
        print(f"exit code {exit_code}, records {ranges}, gaps {viewer.read_events('gap')}")
        return exit_code != 0 or not any(tag == "Z" and first <= 120 for tag, first, _ in ranges)


run_script(check_raid)
