"""Verdicts and figures of a run."""

from collections import Counter, defaultdict
from enum import Enum


class Severity(Enum):
    SAFETY = "safety violation"
    TIMELINESS = "timeliness miss"
    ACCEPTED = "accepted limit"
    VOID = "recorder fault"


class Findings:
    def __init__(self) -> None:
        self.failures: dict[tuple[Severity, str], list[str]] = defaultdict(list)
        self.check_counts: Counter[str] = Counter()
        self.samples: dict[str, list[float]] = defaultdict(list)

    def require(self, condition: bool, severity: Severity, check: str, detail: object) -> None:
        self.check_counts[check] += 1
        if not condition:
            self.failures[severity, check].append(str(detail))

    def has_passed(self) -> bool:
        return all(severity is Severity.ACCEPTED for severity, _ in self.failures)

    def format_report(self) -> str:
        lines = ["checks: " + ", ".join(f"{k} {n}" for k, n in sorted(self.check_counts.items()))]
        for name, samples in self.samples.items():
            ordered, count = sorted(samples), len(samples)
            lines.append(
                f"{name}: n={count} mean={sum(ordered) / count:.2f} p50={ordered[count // 2]:.2f}"
                f" p99={ordered[count * 99 // 100]:.2f} max={ordered[-1]:.2f}"
            )
        for (severity, check), details in self.failures.items():
            lines.append(f"{severity.value}: {check}, {len(details)} of {self.check_counts[check]}")
            lines += [f"    {detail[:500]}" for detail in details[:5]]
        return "\n".join([*lines, "passed" if self.has_passed() else "FAILED"])
