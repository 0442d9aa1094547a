"""`usage` passes a level soak, and fails each kind of growth."""

import csv
import random
import subprocess
import sys
from pathlib import Path

import pytest
from history import quiet_points
from history.level import judge_usage
from history.usage import COLUMNS

LEVEL = {"pid": 1, "memory_mb": 75, "disk_mb": 100, "lag_ms": 50}


def soak(directory, seconds=8400, sampled=lambda minute: True, **added):
    """Two noisy nodes. Each of `added` gives, by the minute, what to add to a column of the second."""
    noise = random.Random(1)
    path = directory / "usage.csv"
    with path.open("w", newline="") as file:
        table = csv.DictWriter(file, COLUMNS, restval=0)
        table.writeheader()
        for second in range(2, seconds, 4):
            row = LEVEL | {"seconds": second}
            row["disk_mb"] += noise.choice([0] * 9 + [30])
            row["lag_ms"] += noise.choice([0] * 9 + [3000])
            table.writerow(row | {"node": "n0"})
            if sampled(second // 60):
                grown = {column: row[column] + int(add(second // 60)) for column, add in added.items()}
                table.writerow(row | grown | {"node": "n1"})
    with (directory / quiet_points.FILE).open("w", newline="") as file:
        table = csv.DictWriter(file, quiet_points.COLUMNS, restval=0)
        table.writeheader()
        for point in range(10):
            table.writerows(
                {"node": node, "pid": 1, "commits": point, "faults": point} for node in ["n0", "n1"]
            )
    return path


def steady(an_hour):
    return lambda minute: an_hour * minute / 60


def step(size, start, end=1000):
    return lambda minute: size * (start <= minute < end)


def usage(directory):
    command = [sys.executable, "-m", "history", "usage", directory]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)


@pytest.mark.parametrize(
    "added",
    [
        pytest.param({}, id="level"),
        pytest.param({"disk_mb": step(30, 15)}, id="warm-up"),
        pytest.param({"disk_mb": step(5, 130)}, id="at the limit"),
        pytest.param({"disk_mb": steady(1)}, id="within the limits"),
    ],
)
def test_a_level_soak_passes(tmp_path, added):
    assert [verdict.misses for verdict in judge_usage(soak(tmp_path, **added))] == [[], []]


@pytest.mark.parametrize(
    "added, miss",
    [
        ({"disk_mb": steady(4)}, "disk, MB gained an hour"),
        ({"disk_mb": step(6, 130)}, "disk, MB gained in all"),
        ({"disk_mb": step(3, 50)}, "disk in minutes 20 to 90"),
        ({"lag_ms": step(25, 100)}, "lag, ms at the end, against the start"),
        ({"lag_ms": step(-25, 100, 120)}, "lag, ms at the end, against 20 minutes before"),
        ({"lag_ms": steady(6)}, "lag, rises in the last five periods"),
        ({"lag_ms": step(50, 70, 120)}, "lag in minutes 20 to 90"),
        ({"pid": step(1, 10)}, "one process throughout"),
        ({"sampled": lambda minute: minute != 60}, "samples from second"),
        ({"sampled": lambda minute: minute < 135}, "samples from second"),
    ],
)
def test_only_the_doctored_node_fails(tmp_path, added, miss):
    sound, doctored = judge_usage(soak(tmp_path, **added))
    assert not sound.misses
    assert doctored.misses[0].startswith(miss)


def test_an_early_rise_that_is_given_back_is_only_noted(tmp_path):
    _, verdict = judge_usage(soak(tmp_path, disk_mb=step(6, 70, 90)))
    assert not verdict.misses
    assert "the rise was not kept" in str(verdict)


@pytest.mark.parametrize(
    "options, code, text",
    [
        ({}, 0, "n1: level"),
        ({"disk_mb": steady(6)}, 1, "n1: NOT LEVEL"),
        ({"seconds": 8380}, 2, "Too short to judge"),
        ({"seconds": 0}, 2, "Too short to judge"),
    ],
)
def test_the_command_ends_with_the_verdict(tmp_path, options, code, text):
    soak(tmp_path, **options)
    result = usage(tmp_path)
    assert (result.returncode, result.stderr) == (code, "")
    assert text in result.stdout
