"""Runs tests/regressions and tests/known_issues, which each look for one bug on real processes.

A script exits 1 if it shows its bug, 0 if the promise holds, and otherwise if its set-up fails.
Those in known_issues/ must exit 1, and the others 0. Each runs in its own namespaces, as root.
"""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent.parent / "tests"
CORES_PER_SCRIPT = 4
DEFAULT_EXPECTED_SECONDS = 60
ISOLATION_COMMAND = [
    *("timeout", "--signal=KILL", "15m"),
    *(str(SCRIPT_DIRECTORY.parent / "scripts/run-isolated"), "--loopback-only"),
]


def read_expected_seconds(script: Path) -> int:
    """Returns the duration that `script` states as "Takes about N s" or "N minutes"."""
    match = re.search(r"Takes about (\d+) (s|minutes)", script.read_text())
    if match is None:
        return DEFAULT_EXPECTED_SECONDS
    return int(match[1]) * (60 if match[2] == "minutes" else 1)


def check_script(binary_directory: Path, script: Path) -> bool:
    """Prints the outcome of `script`, and returns whether it was the expected one."""
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        variables = {
            "GUST": str(binary_directory / "gust"),
            "GUST_LAB": str(binary_directory / "gust-lab"),
            "TMPDIR": directory,
        }
        process = subprocess.run(
            [*ISOLATION_COMMAND, sys.executable, "-B", script],
            cwd=directory,
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
    label = f"{script.stem} ({time.monotonic() - start_time:.0f} s)"
    expected_code = int(script.parent.name == "known_issues")
    if process.returncode == expected_code and "Traceback (most" not in process.stdout:
        print(f"{'expected failure' if expected_code else 'passed'}: {label}", flush=True)
        return True
    problem = f"exited {process.returncode}, expected {expected_code} without a traceback"
    print(f"error: {label} {problem}:\n{process.stdout}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="holds gust and gust-lab")
    parser.add_argument("pattern", nargs="?", default="", help="part of the scripts' names")
    default_job_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)
    parser.add_argument("--jobs", type=int, default=default_job_count, help="scripts at once")
    arguments = parser.parse_args()
    # Some scripts change the interfaces and kernel settings of their network namespace.
    if subprocess.run(["unshare", "--net", "--pid", "--fork", "--mount-proc", "true"]).returncode:
        parser.error("the scripts need root, to create namespaces")
    # The modules that the scripts import have no hyphen in their names.
    directories = [SCRIPT_DIRECTORY / "known_issues", SCRIPT_DIRECTORY / "regressions"]
    candidates = sorted(path for directory in directories for path in directory.glob("*-*.py"))
    scripts = [script for script in candidates if arguments.pattern in script.stem]
    # The longest scripts start first, since they bound the total time.
    scripts.sort(key=read_expected_seconds, reverse=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        check = partial(check_script, arguments.binary_directory.resolve())
        results = list(executor.map(check, scripts))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
