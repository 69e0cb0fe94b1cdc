"""Runs the scripts in tests/known_issues, each of which shows an open bug on real processes.

A script exits 1 if it shows its bug, 0 if the promise holds, and otherwise if its set-up fails.
Only the first is expected here. Each runs in its own namespaces, which needs root.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent.parent / "tests" / "known_issues"
CORES_PER_SCRIPT = 4
ISOLATION_COMMAND = [
    *("timeout", "--signal=KILL", "15m"),
    *("unshare", "--net", "--pid", "--mount-proc", "--kill-child"),
    *("sh", "-ec", 'ip link set lo up || exit 2; mount -t tmpfs none /dev/shm; "$@"; exit', "sh"),
]


def check_script(binary_directory: Path, script: Path) -> bool:
    """Prints the outcome of `script`, and returns whether it showed its bug."""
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
    if process.returncode == 1 and "Traceback (most" not in process.stdout:
        print(f"expected failure: {script.stem}", flush=True)
        return True
    problem = "no longer fails" if process.returncode == 0 else "could not run"
    print(f"error: {script.stem} {problem}:\n{process.stdout}", flush=True)
    return False


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary_directory", type=Path, help="holds gust and gust-lab")
    parser.add_argument("pattern", nargs="?", default="", help="part of the scripts' names")
    arguments = parser.parse_args()
    # The modules that the scripts import have no hyphen in their names.
    candidates = sorted(SCRIPT_DIRECTORY.rglob("*-*.py"))
    scripts = [script for script in candidates if arguments.pattern in script.stem]
    job_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_SCRIPT)
    with ThreadPoolExecutor(job_count) as executor:
        check = partial(check_script, arguments.binary_directory.resolve())
        results = list(executor.map(check, scripts))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
