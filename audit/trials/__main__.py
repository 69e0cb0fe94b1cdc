"""Command line: python3 -m audit.trials TRIAL BINARY_DIRECTORY OUTPUT_DIRECTORY. Needs root."""

import argparse
import random
import sys
import time
from pathlib import Path

from audit.findings import Findings
from audit.shows.network import Network, enter_namespaces
from audit.trials.quotas import run_quotas
from audit.trials.standbys import run_resumptions, run_standbys
from audit.trials.storage import run_absent_fifth, run_departures, run_loss_at_exit

# Each trial, and its default relay count.
TRIALS = {
    "absent_fifth": (run_absent_fifth, 60),
    "loss_at_exit": (run_loss_at_exit, 15),
    "departures": (run_departures, 23),
    "standbys": (run_standbys, 25),
    "resumptions": (run_resumptions, 10),
    "quotas": (run_quotas, 10),
}
SETTLE_TIME_S = 15

parser = argparse.ArgumentParser(prog="audit.trials", description=__doc__)
parser.add_argument("trial", choices=TRIALS)
parser.add_argument("binary_directory", type=Path, help="holds gust and gust-lab")
parser.add_argument("output_directory", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--relay-count", type=int)
parser.add_argument("--malicious", action="store_true", help="a fifth of the relays, besides")
arguments = parser.parse_args()
enter_namespaces()
run_trial, relay_count = TRIALS[arguments.trial]
network = Network(arguments.output_directory.resolve(), arguments.binary_directory.resolve())
network.start_relays(
    arguments.relay_count or relay_count, "30m", not arguments.malicious, has_volunteers=False
)
time.sleep(SETTLE_TIME_S)
findings = Findings()
run_trial(network, random.Random(arguments.seed), findings)
print(findings.format_report())
sys.exit(0 if findings.has_passed() else 1)
