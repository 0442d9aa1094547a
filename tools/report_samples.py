"""Says where the time went in a return, or in the seeding, from a record that sample_bench.py made."""

import argparse
import bisect
import csv
import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Callable, Iterable

IN_STEP_MS = 2000
RETURN = r"\] (the ships returned|return$|ship-1 comes back)"
SEEDING = r"\] (start the other|start the followers|seeding \d+)"
PHASES = ["joined", "first byte", "body received", "applied", "in step"]
# What a node that stands idle is waiting for, until the end of each phase.
AWAITED = ["handshakes", "the first byte", "a body that is not filling the link", "applying", "later commits"]

Row = dict[str, str]


class Series:
    def __init__(self) -> None:
        self.times: list[float] = []
        self.rows: list[Row] = []

    def between(self, start: float, end: float) -> list[Row]:
        return self.rows[bisect.bisect(self.times, start) : bisect.bisect(self.times, end)]

    def at(self, time: float, column: str) -> float:
        after = bisect.bisect(self.times, time)
        if after == 0 or after == len(self.times):
            return float(self.rows[-1][column]) if after else 0
        low, high = (float(row[column]) for row in self.rows[after - 1 : after + 1])
        return low + (high - low) * (time - self.times[after - 1]) / (
            self.times[after] - self.times[after - 1]
        )

    def growth(self, column: str, start: float, end: float) -> float:
        return self.at(end, column) - self.at(start, column)


def read_table(path: Path, start: float, end: float) -> dict[str, Series]:
    table: dict[str, Series] = defaultdict(Series)
    with open(path) as file:
        for row in csv.DictReader(file, delimiter="\t"):
            if start <= float(row["time"]) <= end:
                table[row["name"]].times.append(float(row["time"]))
                table[row["name"]].rows.append(row)
    return table


def stretch(out: Path, mark: str) -> tuple[float, float]:
    """From the benchmark's step with that mark to its next step."""
    steps = [line for line in (out / "bench.log").read_text().splitlines() if re.match(r"\S+ \[", line)]
    index = next(index for index, line in enumerate(steps) if re.search(mark, line))
    times = [float(line.split()[0]) for line in steps[index : index + 2]]
    return times[0], times[1] if len(times) > 1 else math.inf


def quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_heading(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


@dataclass
class Journey:
    name: str
    ends: list[float]  # of each phase; infinite if it did not end
    body_bytes: float
    sources: list[str]


def journey(name: str, status: Series, start: float, end: float) -> Journey:
    rows = status.between(start, end)

    def first(holds: Callable[[Row], bool]) -> float:
        return next((float(row["time"]) for row in rows if holds(row)), math.inf)

    left_at = status.at(start, "version")
    applied = first(lambda row: int(row["version"]) > left_at)
    began = min(applied, first(lambda row: int(row["transfer_bytes_done"]) > 0))
    body = max((int(row["transfer_bytes_done"]) for row in rows if float(row["time"]) < applied), default=0)
    received = first(lambda row: int(row["transfer_bytes_done"]) >= body) if body else applied
    late = [float(row["time"]) for row in rows if int(row["lag_ms"]) >= IN_STEP_MS or row["ready"] != "1"]
    in_step = max(applied, first(lambda row: float(row["time"]) > (late[-1] if late else start)))
    # A link from before the absence may come back to life for a moment, and carry no body.
    alone = max([start, *(float(r["time"]) for r in rows if not r["source"] and float(r["time"]) < began)])
    ends = [first(lambda row: float(row["time"]) > alone), began, received, applied, in_step]
    return Journey(name, ends, body, list(dict.fromkeys(row["source"] for row in rows if row["source"])))


class Report:
    def __init__(self, out: Path, seeding: bool, link_mbit: float) -> None:
        self.start, self.end = stretch(out, SEEDING if seeding else RETURN)
        self.status, self.usage, self.links, self.host = (
            read_table(out / f"{table}.tsv", self.start - 3, self.end)
            for table in ("status", "usage", "links", "host")
        )
        self.link_bytes_per_second = math.inf if seeding else link_mbit * 1e6 / 8
        self.by_port = dict(
            (port, name)
            for name, port in re.findall(
                r"(?m)^(\S+) .*--fleet-listen \S+:(\d+)", (out / "nodes").read_text()
            )
        )
        self.journeys = sorted(
            (
                journey(name, status, self.start, self.end)
                for name, status in self.status.items()
                if (status.times[0] > self.start if seeding else name.startswith("ship"))
            ),
            key=lambda each: each.ends[-1],
        )
        last_sample = self.host["host"].times[-1]
        self.end = min(self.end, last_sample)
        self.most_done = min(self.end, quantile((each.ends[-1] for each in self.journeys), 0.9))

    def seconds(self, name: str, column: str, start: float, end: float) -> float:
        return self.usage[name].growth(column, start, end) / 1e6

    def link_seconds(self, name: str, start: float, end: float) -> float:
        series, column = self.links.get(name), "delivered"
        if series is None:
            series, column = self.status[name], "fleet_bytes_received"
        return series.growth(column, start, end) / self.link_bytes_per_second

    def print_phases(self) -> None:
        print_heading(f"{len(self.journeys)} nodes, s", "First", "Half", "90%", "Last")
        for index, phase in enumerate(PHASES):
            times = [each.ends[index] - self.start for each in self.journeys]
            print_row(phase, min(times), *(quantile(times, share) for share in (0.5, 0.9, 1)))

    def print_shares(self) -> None:
        """Exact for nodes of one core. With more, computing is in cores, and idle time is too low."""
        spent: dict[str, float] = defaultdict(float)
        whole = link = 0.0
        for each in self.journeys:
            bounds = [self.start, *(min(end, self.most_done) for end in each.ends)]
            for awaited, start, end in zip(AWAITED, bounds, bounds[1:]):
                busy = [
                    self.seconds(each.name, kind, start, end) for kind in ("cpu", "core_full", "disk_full")
                ]
                for label, seconds in zip(["computing", "waiting for the host's core", "on disk"], busy):
                    spent[label] += seconds
                idle = max(0, end - start - sum(busy))
                carrying = min(end - start, self.link_seconds(each.name, start, end))
                idle_on_link = idle * carrying / (end - start) if end > start else 0
                spent["idle, while the link carries bytes"] += idle_on_link
                spent[f"idle, for {awaited}"] += idle - idle_on_link
                whole += end - start
                link += carrying
        print_heading(f"Their time, up to {self.most_done - self.start:.2f} s", "%")
        for label, seconds in [*spent.items(), ("(their links were busy)", link)]:
            print_row(label, 100 * seconds / whole)

    def print_others(self) -> None:
        movers = {each.name for each in self.journeys}
        groups = defaultdict(list)
        for name in self.usage.keys() - movers:
            groups[name.split("-")[0]].append(name)
        kinds = ["cpu", "kernel", "core_some", "core_full", "disk_some", "disk_full"]
        span = (self.start, self.most_done)
        print_heading("Meanwhile, in cores: mean, most", *kinds, "MB sent")
        for group, names in sorted(groups.items()):
            columns = [
                [self.seconds(name, kind, *span) / (span[1] - span[0]) for name in names] for kind in kinds
            ]
            columns.append([self.status[name].growth("fleet_bytes_sent", *span) / 1e6 for name in names])
            print_row(f"{len(names)} {group}", *(f"{sum(c) / len(c):.3f}, {max(c):.3f}" for c in columns))
        host = self.host["host"]
        ticks = Counter({kind: host.growth(kind, *span) for kind in list(host.rows[0])[2:]})
        print(
            "\nThe host:", ", ".join(f"{kind} {count / ticks.total():.1%}" for kind, count in ticks.items())
        )

    def print_last(self, count: int) -> None:
        print_heading("Last", *PHASES, "Body MB", "Link s", "Core s", "Wait for it", "Disk s", "Sources")
        for each in self.journeys[-count:]:
            span = (self.start, min(self.end, each.ends[-1]))
            print_row(
                each.name,
                *(end - self.start for end in each.ends),
                each.body_bytes / 1e6,
                self.link_seconds(each.name, *span),
                *(self.seconds(each.name, kind, *span) for kind in ("cpu", "core_full", "disk_full")),
                " ".join(self.by_port.get(source.rpartition(":")[2], source) for source in each.sources),
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--seeding", action="store_true")
    parser.add_argument("--link-mbit", type=float, default=50)
    parser.add_argument("--last", type=int, default=10, help="how many of the last nodes to list")
    options = parser.parse_args()
    report = Report(options.record, options.seeding, options.link_mbit)
    report.print_phases()
    report.print_shares()
    report.print_others()
    report.print_last(options.last)


if __name__ == "__main__":
    main()
