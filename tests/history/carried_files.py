"""Scenarios in which data travels as a file: deltas and exports."""

import base64
import json
import re
import time
from contextlib import suppress

from .fleet import Unexpected
from .keyspace import PROBE_KEY, digest, key_number
from .record import Read, Span
from .recorder import served_version
from .stage import Stage


def delta_file(stage: Stage) -> None:
    """Updates a follower with no link by file. The file is also tried damaged, and on a wrong base."""
    fleet, node = stage.fleet, stage.follower()
    ticket, delta, spoiled = (fleet.root / name for name in ("ticket", "delta", "spoiled"))
    stage.note(node, "delta-file")
    stage.cut_off(node)
    node.kill()
    fleet.start(node)
    stage.expect_serving(node, "P5", "after a plain restart with no link")
    stage.expect_commits("with a follower cut off")
    base, goal = served_version(node.address), stage.survey.newest_version()
    fleet.run("delta", "ticket", node.address, ticket)
    stage.hold()
    stage.run_holder(fleet.primary, "delta", "make", fleet.primary.address, ticket, delta)
    content = bytearray(delta.read_bytes())
    content[stage.random.randrange(len(content))] ^= 1
    spoiled.write_bytes(content)
    stage.expect_refusal("P4", "delta", "apply", node.address, spoiled)
    if served_version(node.address) != base:
        raise Unexpected("P4", f"a refused delta moved {node.name} from version {base}")
    fleet.run("delta", "apply", node.address, delta)
    if (served_version(node.address) or 0) < goal:
        raise Unexpected("commands", f"a delta file left {node.name} short of version {goal}")
    with suppress(Unexpected):  # Refused or dropped: either way the record shows what it did.
        fleet.run("delta", "apply", stage.follower().address, delta)
    fleet.network.heal(node.name)
    for path in ticket, delta, spoiled:
        path.unlink()


def export(stage: Stage) -> None:
    """An export under load goes into the record as one scan of every key."""
    node, path = stage.any_node(), stage.fleet.root / "export.jsonl"
    began = time.monotonic()
    output = stage.run_holder(node, "export", node.address, "--output", path, "--pin", "10s")
    version = int(re.findall(r"version (\d[\d,]*)", output)[-1].replace(",", ""))
    with path.open() as file:
        pairs = [(_field(row, "key"), digest(_field(row, "value"))) for row in map(json.loads, file)]
    path.unlink()
    keys = [key_number(key) for key, _ in pairs if key != PROBE_KEY]
    digests = [value for key, value in pairs if key != PROBE_KEY]
    span = Span(0, stage.record.setup().keyspace.size, len(keys), False, False)
    stage.record.append(
        "exports", Read(began, time.monotonic(), "export", version, 0, None, keys, digests, span)
    )


def _field(row: dict[str, str], name: str) -> bytes:
    return row[name].encode() if name in row else base64.b64decode(row[f"{name}_base64"])
