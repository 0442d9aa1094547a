"""Judges each node's memory in a soak: live bytes for leaks, and the resident size for fragmentation.

Live bytes are those of quiet_points.py. They are fitted against the commits done, and against the faults
done, so that an hour in which a slow machine did little counts for little. A run that is shorter than two
hours is given the allowance of two, which makes it a model of a soak with the same number of quiet points.
"""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import linear_regression, median

from . import quiet_points
from .fleet import CACHE_MB
from .level import TooShort, Verdict

_MB = 1e6
_WARM_UP_PART = 7  # The first seventh of the points: 20 minutes of 140.
_LEAST_POINTS = 8
_LEAST_HOURS = 2
# Half of the leak that must fail, so that noise must be as large to hide that leak as to fail a level run.
_MOST_MB_AN_HOUR = 1.5
_MOST_MB_KEPT = 2  # Catches a step, which a line hardly sees if it comes near either end.
# Resident, beyond the cache setting and the commit IDs.
_ALLOWANCE_MB = 256
_FLOOR_ALLOWANCE_MB = 96
_FLOOR_PERIOD_S = 600

Rows = list[dict[str, int]]


def _by_node(path: Path) -> dict[str, Rows]:
    nodes: dict[str, Rows] = defaultdict(list)
    if path.exists():
        with path.open(newline="") as file:
            for row in csv.DictReader(file):
                nodes[row.pop("node")].append({column: int(value) for column, value in row.items()})
    return nodes


def _hold(verdict: Verdict, what: str, found: float, most: float) -> None:
    (verdict.misses if found > most else verdict.notes).append(f"{what}: {found:.2f}, limit {most:g}")


def _judge_live(points: Rows, verdict: Verdict) -> None:
    live = [point["live_bytes"] / _MB for point in points]
    verdict.notes.append("live MB " + " ".join(f"{each:.2f}" for each in live))
    hours = max(_LEAST_HOURS, (points[-1]["seconds"] - points[0]["seconds"]) / 3600)
    for kind in "commits", "faults":
        done = [point[kind] for point in points]
        if done[-1] == done[0]:
            raise TooShort(f"Too little to judge: no {kind} were done between the quiet points.")
        hourly = (done[-1] - done[0]) / hours
        gain = linear_regression(done, live).slope * hourly
        _hold(verdict, f"live MB gained an hour, of {hourly:,.0f} {kind}", gain, _MOST_MB_AN_HOUR)
    _hold(verdict, "live MB gained in all", median(live[-3:]) - median(live[:3]), _MOST_MB_KEPT * hours / 2)
    _hold(verdict, "live MB gained from first to last", live[-1] - live[0], 5 * hours / 2)


def _judge_resident(samples: Rows, verdict: Verdict) -> None:
    periods: dict[int, list[int]] = defaultdict(list)
    for sample in samples:
        beyond = sample["memory_mb"] - CACHE_MB - sample["commit_id_mb"]
        periods[sample["seconds"] // _FLOOR_PERIOD_S].append(beyond)
    _hold(verdict, "resident MB beyond the cache, at most", max(map(max, periods.values())), _ALLOWANCE_MB)
    # The last period may be a few seconds, all of them in a burst.
    whole = list(periods.values())[:-1] or list(periods.values())
    _hold(verdict, "resident MB beyond the cache, for ten minutes", max(map(min, whole)), _FLOOR_ALLOWANCE_MB)


def judge_memory(directory: Path) -> list[Verdict]:
    points, samples = _by_node(directory / quiet_points.FILE), _by_node(directory / "usage.csv")
    verdicts = []
    for node in sorted(samples) or ["any node"]:
        judged = points[node][len(points[node]) // _WARM_UP_PART :]
        if len(judged) < _LEAST_POINTS:
            raise TooShort(
                f"Too short to judge: {node} has {len(judged)} quiet points after the warm-up, and a verdict "
                f"needs {_LEAST_POINTS}. See --quiet-every."
            )
        verdict = Verdict(f"{node}'s memory", [], [])
        if len({row["pid"] for row in points[node] + samples[node]}) > 1:
            verdict.misses.append("one process throughout: it restarted")
        _judge_live(judged, verdict)
        _judge_resident(samples[node], verdict)
        verdicts.append(verdict)
    return verdicts
