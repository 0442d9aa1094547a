"""Tests a finished record against every promise."""

import math
import multiprocessing

from .check_commits import Frontier, check_jumps, check_no_stall, check_unique
from .check_node import NodeCheck
from .check_state import Acknowledgements, StateCheck
from .lineage import Lineage
from .record import Fault, Finding, Record
from .report import Report


def check(record: Record) -> Report:
    setup, report = record.setup(), Report()
    with multiprocessing.Pool(setup.keyspace.writers) as pool:
        results = pool.starmap(_check_state, [(record, w) for w in range(setup.keyspace.writers)])
    for part, _ in results:
        report.add(part)
    writers = [acknowledged for _, acknowledged in results]
    lineage = Lineage(record.eras())
    frontier = Frontier(writers, lineage)
    check_unique(writers, report)
    check_jumps(record, report)
    check_no_stall(record, writers, report)

    facts: dict[tuple[str, int], object] = {}
    final_versions = {}
    for node in setup.nodes:
        node_check = NodeCheck(record, node, frontier, report)
        node_check.run(facts)
        final_versions[node] = node_check.final_read.version if node_check.final_read else -1
    newest = frontier.at(lineage.starts[-1], math.inf)
    if len(set(final_versions.values())) > 1 or min(final_versions.values()) < newest:
        report.fail(math.inf, "converge", f"nodes ended at {final_versions}; last commit {newest}")
    if not report.checked["commits: ok"]:
        report.fail(math.inf, "converge", "nothing was ever committed")

    for _ in record.events("ship"):
        report.checked["reads of a slice"] += 1
    for event in record.events("run"):
        if isinstance(event, Finding):
            report.fail(*event)
        elif isinstance(event, Fault) and event.kind not in ("outage", "healed"):
            report.checked[f"faults: {event.kind}"] += 1
    return report


def _check_state(record: Record, writer: int) -> tuple[Report, Acknowledgements]:
    return StateCheck(record, writer).run()
