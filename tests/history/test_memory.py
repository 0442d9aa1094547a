"""The soak's test of memory passes a level fleet, and fails each kind of growth."""

import csv
import os
import random
from pathlib import Path

import pytest
from harness import BINARY, run_program
from history import driver, quiet_points, usage
from history.level import TooShort
from history.memory import judge_memory


def soak(directory, points=28, live_mb=lambda minute: 0, resident_mb=lambda minute: 0):
    """One node for 140 minutes, with half a megabyte of noise."""
    noise = random.Random(1)
    with (directory / quiet_points.FILE).open("w") as live, (directory / "usage.csv").open("w") as resident:
        tables = [
            csv.DictWriter(file, columns, restval=0)
            for file, columns in [(live, quiet_points.COLUMNS), (resident, usage.COLUMNS)]
        ]
        for table in tables:
            table.writeheader()
        for minute in range(5, 5 * points + 1, 5):
            row = {"node": "n0", "seconds": minute * 60}
            work = {"commits": minute * 900_000, "faults": minute * 4}
            tables[0].writerow(row | work | {"live_bytes": int((live_mb(minute) + noise.random() / 2) * 1e6)})
            tables[1].writerow(row | {"memory_mb": 340 + resident_mb(minute), "commit_id_mb": 230})
    return judge_memory(directory)[0].misses


def test_a_level_soak_passes(tmp_path):
    assert not soak(tmp_path, live_mb=lambda minute: 30 * (minute > 15))


@pytest.mark.parametrize(
    "added, miss",
    [
        ({"live_mb": lambda minute: 3 * minute / 60}, "live MB gained an hour"),
        ({"live_mb": lambda minute: 3 * (minute > 130)}, "live MB gained in all"),
        ({"live_mb": lambda minute: 6 * (minute > 135)}, "live MB gained from first to last"),
        ({"resident_mb": lambda minute: 200 * (minute == 60)}, "resident MB beyond the cache, at most"),
        ({"resident_mb": lambda minute: minute // 5}, "resident MB beyond the cache, for ten minutes"),
    ],
)
def test_growth_fails(tmp_path, added, miss):
    assert soak(tmp_path, **added)[0].startswith(miss)


def test_a_few_points_give_no_verdict(tmp_path):
    with pytest.raises(TooShort):
        soak(tmp_path, points=7)


@pytest.mark.skipif("SOAK_SEED" not in os.environ, reason="takes minutes; set SOAK_SEED")
@pytest.mark.parametrize("leak_mb_an_hour", [0, 3], ids=["level", "leaking"])
def test_real_nodes(tmp_path, leak_mb_an_hour):
    """The seven intervals between the eight points that are judged stand for two hours."""
    root, library = tmp_path / "run", tmp_path / "leak.so"
    run_program("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("leak.c"))
    plant = {
        "LD_PRELOAD": str(library),
        "LEAK_FILE": str(root / quiet_points.FILE),
        "LEAK_BYTES": str(leak_mb_an_hour * 2_000_000 // 7 // 3),  # A point adds a line for each node.
    }
    plan = driver.Plan(
        ["pause", "pause_followers", "cut", "bad_link"],
        seed=int(os.environ["SOAK_SEED"]),
        relays=1,
        followers=1,
        commits_per_s=5000,
        reads_per_s=20,
        quiet_every=15_000,
        quiet_points=9,
        environment=plant,
    )
    driver.run(BINARY, root, plan)
    verdicts = judge_memory(root)
    print(*verdicts, sep="\n")
    assert [bool(verdict.misses) for verdict in verdicts] == [leak_mb_an_hour > 0] * 3
