"""Scenarios in which data travels as a file: deltas and exports."""

import json
import re
import time
from contextlib import suppress

from .fleet import Unexpected
from .http_reads import json_field
from .keyspace import PROBE_KEY, digest, key_number
from .record import Read, Span
from .recorder import served_version
from .stage import Stage


def delta_file(stage: Stage) -> None:
    """Updates a follower with no link by file. The file is also tried damaged, and on a later base."""
    fleet, node = stage.fleet, stage.follower()
    stage.note(node, "delta-file")
    stage.restart_offline(node)
    stage.expect_commits("with a follower cut off")
    goal, ticket = stage.survey.newest_version(), stage.ticket(node)
    stage.hold()
    delta = stage.delta(ticket)
    stage.expect_delta_refused(node, stage.spoiled(delta))
    fleet.run("delta", "apply", node.address, delta)
    if (served_version(node.address) or 0) < goal:
        raise Unexpected("commands", f"a delta file left {node.name} short of version {goal}")
    with suppress(Unexpected):  # Refused or dropped: either way the record shows what it did.
        fleet.run("delta", "apply", stage.follower().address, delta)
    fleet.network.heal(node.name)


def wrong_base(stage: Stage) -> None:
    """A follower is given the delta of one that is ahead of it."""
    node, ahead = stage.random.sample(stage.fleet.followers, 2)
    stage.note(node, "wrong-base")
    base = stage.restart_offline(node)
    goal = base + stage.random.choice([1, 300])
    # A ticket names the sealed version, which just after a body can trail the version served.
    stage.expect(
        "converge", f"{ahead.name} seals {goal}", lambda: int(ahead.info()["sealed_version"]) >= goal
    )
    ticket = stage.ticket(ahead)
    stage.expect_commits("with a follower cut off")
    stage.expect_caught_up(ahead)
    stage.expect_delta_refused(node, stage.delta(ticket))
    stage.fleet.network.heal(node.name)


def export(stage: Stage) -> None:
    """An export under load goes into the record as one scan of every key."""
    node, path = stage.any_node(), stage.fleet.root / "export.jsonl"
    began = time.monotonic()
    output = stage.run_holder(node, "export", node.address, "--output", path, "--pin", "10s")
    version = int(re.findall(r"version (\d[\d,]*)", output)[-1].replace(",", ""))
    with path.open() as file:
        pairs = [(json_field(row, "key"), digest(json_field(row, "value"))) for row in map(json.loads, file)]
    path.unlink()
    keys = [key_number(key) for key, _ in pairs if not key.startswith(PROBE_KEY)]
    digests = [value for key, value in pairs if not key.startswith(PROBE_KEY)]
    span = Span(0, stage.record.setup().keyspace.size, len(keys), False, False)
    stage.record.append(
        "exports", Read(began, time.monotonic(), "export", version, 0, None, keys, digests, span)
    )
