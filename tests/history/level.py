"""Judges whether each node's disk and lag stayed level in a soak. memory.py judges its memory.

After a warm-up, each figure is reduced to its median in each ten minutes, and those values must meet the
figure's limits. Seven values are too noisy to judge alone, but twelve dilute a rise that comes early and
stays. So the first seven must also meet the limits, unless the later ones show that the rise was not kept.

The arithmetic is exact, since whole megabytes often land on a limit. A value at a limit passes.
"""

import csv
from collections import defaultdict
from collections.abc import Callable, Iterator
from fractions import Fraction
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

_WARM_UP_S = 1200
_PERIOD_S = 600
_LEAST_PERIODS = 12
_EARLY_PERIODS = 7
_GAP_S = 60  # A paused node misses samples for about 10 s.
_END_SLACK_S = 5  # The last sample can come just before the load ends.

Values = list[Fraction]


class TooShort(Exception):
    pass


class _Limit(NamedTuple):
    what: str
    found: Fraction
    most: Fraction | int


def _hourly_slope(values: Values) -> Fraction:
    """By least squares."""
    offsets = [n - Fraction(len(values) - 1, 2) for n in range(len(values))]
    slope = mean(x * y for x, y in zip(offsets, values)) / mean(x * x for x in offsets)
    return slope * 3600 / _PERIOD_S


def _disk_limits(values: Values) -> Iterator[_Limit]:
    yield _Limit("MB gained an hour", _hourly_slope(values), mean(values) * 3 / 100)
    yield _Limit("MB gained in all", values[-1] - values[0], values[0] * 5 / 100)


def _most_lag(earlier: Fraction) -> Fraction:
    return earlier * 5 / 4 + 10


def _lag_limits(values: Values) -> Iterator[_Limit]:
    last = mean(values[-2:])
    yield _Limit("ms at the end, against the start", last, _most_lag(mean(values[:2])))
    yield _Limit("ms at the end, against 20 minutes before", last, _most_lag(mean(values[-4:-2])))
    yield _Limit("rises in the last five periods", Fraction(sum(a < b for a, b in pairwise(values[-5:]))), 3)


class _Figure(NamedTuple):
    column: str
    limits: Callable[[Values], Iterator[_Limit]]
    most_kept: Callable[[Fraction], Fraction]


# A disk that never shrinks, and misses a limit in the early periods, keeps at least 2.33%, so none escapes
# `most_kept`.
_FIGURES = {
    "disk": _Figure("disk_mb", _disk_limits, lambda start: start * 102 / 100),
    "lag": _Figure("lag_ms", _lag_limits, _most_lag),
}


class Verdict(NamedTuple):
    node: str
    misses: list[str]
    notes: list[str]

    def __str__(self) -> str:
        heading = f"{self.node}: {'NOT LEVEL' if self.misses else 'level'}"
        return "\n  ".join([heading, *self.notes, *(f"MISSED {miss}" for miss in self.misses)])


def _missed(*limits: _Limit) -> list[str]:
    over = [limit for limit in limits if limit.found > limit.most]
    return [f"{what}: {float(found):.2f}, limit {float(most):.2f}" for what, found, most in over]


def _judge_figure(name: str, values: Values, verdict: Verdict) -> None:
    figure = _FIGURES[name]
    shown = "".join(f"{float(value):>7g}" for value in values)
    verdict.notes.append(f"{name:<7}{shown}   {float(_hourly_slope(values)):+.1f} an hour")
    verdict.misses.extend(f"{name}, {miss}" for miss in _missed(*figure.limits(values)))

    later = _Limit("its mean afterwards", mean(values[_EARLY_PERIODS:]), figure.most_kept(mean(values[:2])))
    for miss in _missed(*figure.limits(values[:_EARLY_PERIODS])):
        early = f"{name} in minutes 20 to 90, {miss}"
        if kept := _missed(later):
            verdict.misses.append(f"{early}; {kept[0]}")
        else:
            verdict.notes.append(f"{early}; the rise was not kept")


def _judge_node(node: str, rows: list[dict[str, str]], end_s: int) -> Verdict:
    if len({row["pid"] for row in rows}) > 1:
        return Verdict(node, ["one process throughout: it restarted"], [])
    judged = [row for row in rows if _WARM_UP_S <= int(row["seconds"]) < end_s]
    for before, after in pairwise([_WARM_UP_S, *(int(row["seconds"]) for row in judged), end_s]):
        if after - before >= _GAP_S:
            return Verdict(node, [f"samples from second {before} to {after}"], [])

    verdict = Verdict(node, [], [])
    for name, figure in _FIGURES.items():
        periods: dict[int, Values] = defaultdict(list)
        for row in judged:
            periods[int(row["seconds"]) // _PERIOD_S].append(Fraction(row[figure.column]))
        _judge_figure(name, [median(samples) for samples in periods.values()], verdict)
    return verdict


def judge_usage(path: Path) -> list[Verdict]:
    """A verdict for each node in a `usage.csv`, on every whole period after the warm-up."""
    nodes: dict[str, list[dict[str, str]]] = defaultdict(list)
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            nodes[row["node"]].append(row)
    last_s = max((int(rows[-1]["seconds"]) for rows in nodes.values()), default=0)
    end_s = (last_s + _END_SLACK_S) // _PERIOD_S * _PERIOD_S
    needed_s = _WARM_UP_S + _LEAST_PERIODS * _PERIOD_S
    if end_s < needed_s:
        raise TooShort(f"Too short to judge: {last_s} seconds were sampled, and a verdict needs {needed_s}.")
    return [_judge_node(node, rows, end_s) for node, rows in sorted(nodes.items())]
