"""After all relays crash and one returns, no viewer is live. With --control two return."""
import signal
import time

from client_harness import IS_CONTROL, require, run_script, start_cluster, wait_until

RECOVERY_S = 40


def check_recovery():
    with start_cluster() as cluster:
        channel, identity = cluster.create_channel()
        publisher = cluster.start_publisher(identity, 200)
        viewer = cluster.start_client("watch", channel, "--output", "-")
        wait_until(lambda: viewer.get_state() == "live", 60, "state live")
        cluster.signal_relays(cluster.relays, signal.SIGKILL)
        wait_until(lambda: viewer.get_state() == "stalled", 30, "state stalled")
        for relay in cluster.relays[:2 if IS_CONTROL else 1]:
            cluster.restart_relay(relay)
        time.sleep(RECOVERY_S)
        require(publisher.process.poll() is None, publisher.read_log())
        print(f"state {viewer.get_state()} {RECOVERY_S} s after the restart")
        return viewer.get_state() != "live"


run_script(check_recovery)
