"""Findings and counts of what was checked, gathered from several processes."""

from collections import Counter
from dataclasses import dataclass, field

from .record import Finding

_EXAMPLES_PER_PROMISE = 5


@dataclass
class Report:
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    examples: list[Finding] = field(default_factory=list)

    def fail(self, time: float, promise: str, text: str) -> None:
        self.broken[promise] += 1
        if self.broken[promise] <= _EXAMPLES_PER_PROMISE:
            self.examples.append(Finding(time, promise, text))

    def add(self, other: "Report") -> None:
        self.checked += other.checked
        self.broken += other.broken
        self.examples += other.examples

    def __str__(self) -> str:
        lines = [f"{count:>12,}  {what}" for what, count in sorted(self.checked.items())]
        shown: Counter[str] = Counter()
        for time, promise, text in sorted(self.examples):
            shown[promise] += 1
            if shown[promise] <= _EXAMPLES_PER_PROMISE:
                lines.append(f"BROKEN {promise} at {time:.3f}: {text}")
        lines.append(f"FAILED: {dict(self.broken)}" if self.broken else "PASSED")
        return "\n".join(lines)
