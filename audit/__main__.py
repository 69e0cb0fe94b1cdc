"""Command line: python3 -m audit prepare|record|check."""

import argparse
import sys
from pathlib import Path

from audit.check import report_run
from audit.prepare import prepare_deployment
from audit.record import Recorder
from audit.scenarios import SCENARIOS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    prepare = commands.add_parser("prepare", help="write a plan and its keys")
    record = commands.add_parser("record", help="run one host's share of a plan")
    check = commands.add_parser("check", help="judge the histories of all hosts")
    for command in (prepare, record, check):
        command.add_argument("deployment", type=Path, help="directory of the plan and its keys")

    prepare.add_argument("--scenario", choices=SCENARIOS, required=True)
    prepare.add_argument("--gust", type=Path, required=True)
    prepare.add_argument("--relay-hosts", nargs="+", required=True)
    prepare.add_argument("--client-hosts", nargs="+", required=True, help="at least two")
    prepare.add_argument("--relay-count", type=int, default=40)
    prepare.add_argument("--viewer-count", type=int, default=10, help="for each channel")
    prepare.add_argument("--seed", type=int, default=1, help="of `mixed` and `attrition`")
    prepare.add_argument("--base-port", type=int, default=4100, help="two ports follow per relay")

    record.add_argument("--host", required=True, help="this host's name in the plan")
    record.add_argument("--start-time", type=int, required=True, help="Unix time, for all hosts")
    record.add_argument("--gust", required=True)
    record.add_argument("--gust-lab", required=True)
    record.add_argument("--previous-gust", required=True, help="the build that `upgrade` replaces")
    record.add_argument("--data-directory", type=Path, required=True)
    record.add_argument("--output-directory", type=Path, required=True)

    check.add_argument("histories", type=Path, nargs="+", help="the .jsonl file of each host")
    return parser.parse_args()


arguments = parse_arguments()
if arguments.command == "prepare":
    prepare_deployment(arguments)
elif arguments.command == "record":
    Recorder(arguments).run_plan()
else:
    sys.exit(report_run(arguments.deployment / "plan.json", arguments.histories))
