#!/usr/bin/env python3
"""Runs every `sh` block of docs/tutorial.md, in order, and checks what the page says of each.

The servers are loopback addresses with one directory each, behind stand-ins for ssh and scp, and the
site is plain HTTP. No browser runs: web/test covers the player. Takes about 10 s.
"""
import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "known_issues"))
from client_harness import GUST, require, wait_until

TUTORIAL_PATH = Path(__file__).resolve().parents[2] / "docs/tutorial.md"
SERVER_ADDRESSES = {"a.example.org": "127.0.0.2", "b.example.org": "127.0.0.3", "c.example.org": "127.0.0.4"}
TIMEOUT_S = 120
STAND_INS = {
    "ssh": 'cd "$HOME/$1" && shift && HOME=$PWD exec sh -c "$*"',
    "scp": 'destination=${!#}; cp "${@:1:$#-1}" "$HOME/${destination%:}/"',
}


def reserve_port(stack):
    """Returns a port that the OS assigns to no other socket, and on which a server can still listen."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("0.0.0.0", 0))
    return reservation.getsockname()[1]


def read_blocks(relay_port, site_port):
    """Returns the page's `sh` blocks, with loopback addresses in place of its hosts and ports, and smaller media."""
    text = TUTORIAL_PATH.read_text()
    substitutions = {
        "--public-address $host:4100": "--public-address $host:4100 --listen $host:4100 --admin-listen $host:0",
        ":8080": ":SITE_PORT",
        ":4100": f":{relay_port}",
        "https://watch.example.org/": "http://127.0.0.1:SITE_PORT/",
        "SITE_PORT": str(site_port),
        # An encoder that is slower than real time is never live, so it gets little to do.
        "size=640x360": "size=32x18",
        "sample_rate=48000": "sample_rate=8000",
    }
    for original, replacement in (substitutions | SERVER_ADDRESSES).items():
        require(original in text, f"the page no longer contains {original}")
        text = text.replace(original, replacement)
    return re.findall(r"^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def read_url(url):
    """Returns the body at `url`, or an empty string while its server does not answer."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=TIMEOUT_S) as response:
            return response.read().decode()
    except OSError:
        return ""


class Terminal:
    """Runs commands in `home`. Closing `stack` kills them, with what they left in the background."""

    def __init__(self, home, stack):
        self.home, self.stack, self.command_count = home, stack, 0
        for name in ("bin", *SERVER_ADDRESSES.values()):
            (home / name).mkdir()
        (home / "bin/gust").symlink_to(Path(shutil.which(GUST)).resolve())
        for name, script in STAND_INS.items():
            (home / "bin" / name).write_text(f"#!/bin/bash\n{script}\n")
            (home / "bin" / name).chmod(0o755)
        self.environment = {"HOME": str(home), "PATH": f"{home}/bin:{os.environ['PATH']}"}

    def start_command(self, command):
        """Returns the process and the path of its output."""
        self.command_count += 1
        log_path = self.home / f"command-{self.command_count:03}.log"
        with log_path.open("w") as log:
            options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True}
            process = subprocess.Popen(["bash", "-euc", command], cwd=self.home, env=self.environment, **options)
        return process, log_path

    def start_servers(self, command):
        """Starts a command whose processes keep running."""
        process, log_path = self.start_command(command)
        self.stack.callback(kill_group, process)
        return process, log_path

    def run_command(self, command):
        """Returns the exit code and the output."""
        process, log_path = self.start_command(command)
        return process.wait(TIMEOUT_S), log_path.read_text()

    def check_command(self, command):
        exit_code, output = self.run_command(command)
        require(exit_code == 0, f"exit code {exit_code} from {command}")
        return output

    def wait_for_output(self, command, pattern):
        """Repeats a query until it exits 0 and prints a match of the regular expression `pattern`."""

        def has_match():
            exit_code, output = self.run_command(command)
            return exit_code == 0 and re.search(pattern, output)

        wait_until(has_match, TIMEOUT_S, f"{pattern} from {command}")


def kill_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def follow_tutorial(terminal, relay_port, site_port):
    init, start_relays, network_status, serve, grant, publish, status, fetch = read_blocks(relay_port, site_port)
    site_url = f"http://127.0.0.1:{site_port}/"

    terminal.check_command(init)
    require(terminal.start_servers(start_relays)[0].wait(TIMEOUT_S) == 0, "the relays were not set up")
    terminal.wait_for_output(network_status, r"(?s)Relays: +3 up.*Problems: +none")

    require(terminal.start_servers(serve)[0].wait(TIMEOUT_S) == 0, "the directory did not start")
    wait_until(lambda: read_url(site_url + "seeds.txt").count("wt://") == 3, TIMEOUT_S, "a browser address of each relay")

    terminal.check_command(grant)
    publisher, log_path = terminal.start_servers(publish)
    wait_until(lambda: "Registered as show" in log_path.read_text(), TIMEOUT_S, "the registration of the show")
    link = re.search(r"Share link: (\S+)", log_path.read_text())[1]
    require(link.startswith(site_url), f"the link {link} does not open the site")
    require("gust-player" in read_url(link), f"{link} is not the player")
    wait_until(lambda: "First show" in read_url(site_url + "api/channels"), TIMEOUT_S, "the show on the front page")
    terminal.wait_for_output(status.replace("LINK", link), "state: live")

    os.killpg(publisher.pid, signal.SIGINT)
    require(publisher.wait(TIMEOUT_S) == 0, "the publisher failed")
    terminal.check_command(fetch.replace("LINK", link))
    probe = terminal.check_command("ffprobe -v error -f mp4 -count_frames -show_streams -of json show.mp4")
    frame_counts = {stream["codec_name"]: int(stream["nb_read_frames"]) for stream in json.loads(probe)["streams"]}
    require(frame_counts["h264"] > 0 and frame_counts["aac"] > 0, f"show.mp4 has the frames {frame_counts}")


def main():
    with contextlib.ExitStack() as stack:
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        try:
            follow_tutorial(Terminal(home, stack), reserve_port(stack), reserve_port(stack))
        except Exception:
            for log_path in [*sorted(home.glob("*.log")), *home.glob("*/*.log")]:
                print(f"--- {log_path.relative_to(home)}\n{log_path.read_text()[-1000:]}")
            raise


main()
