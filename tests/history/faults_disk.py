"""Faults of one node's disk: empty, old, restored and damaged."""

import os
import shutil
import time
from collections.abc import Sequence
from pathlib import Path

from .data_file import draw_offsets
from .fleet import Node, Unexpected
from .recorder import served_version
from .resp import Connection, Refusal
from .stage import Stage, copy_directory, roll_back_state

_WITNESS_BLOCK = 4096


def _start_maybe_offline(stage: Stage, node: Node, may_serve_offline: bool = False) -> None:
    """Starts a node whose disk was changed: half the time cut off at first, and often killed midway."""
    offline = stage.random.random() < 0.5
    if offline:
        stage.cut_off(node)
    stage.fleet.start(node)
    stage.expect_up(node)
    if offline:
        if may_serve_offline:
            stage.expect_serving(node, "restore", "at once after a restore")
        stage.hold()
        if not may_serve_offline and served_version(node.address) is not None:
            raise Unexpected("P6", f"{node.name} serves from an old or empty disk with no link")
        stage.fleet.network.heal(node.name)
    for _ in range(stage.random.randrange(3)):
        time.sleep(stage.random.random() * 0.7)
        node.kill()
        stage.fleet.start(node)


def wipe(stage: Stage) -> None:
    node = stage.follower()
    node.kill()
    stage.erase(node, witness_too=stage.random.random() < 0.5)
    _start_maybe_offline(stage, node)


def lost_witness(stage: Stage) -> None:
    node = stage.follower()
    node.kill()
    shutil.rmtree(node.state)
    stage.note(node, "replace")
    _start_maybe_offline(stage, node)


def old_copy(stage: Stage) -> None:
    """Puts back an earlier copy of a follower's directory. It may or may not be declared a restore."""
    node = stage.follower()
    old_data, _ = stage.age(node)
    copy_directory(old_data, node.data)
    stage.note(node, "old-copy")
    declared = stage.random.random() < 0.3
    if declared:
        stage.restore(node, None)
    _start_maybe_offline(stage, node, declared)


def witness_block(stage: Stage) -> None:
    """A barely older disk must not pass with no link, whichever one block of the witness is spoiled."""
    fleet, node = stage.fleet, stage.follower()
    old_data, true_state = node.home / "old-data", node.home / "true-state"
    node.stop()
    copy_directory(node.data, old_data)
    goal = (served_version(fleet.primary.address) or 0) + 1
    fleet.start(node)
    stage.expect_caught_up(node, goal=goal)
    node.stop()
    copy_directory(node.state, true_state)
    stage.cut_off(node)
    stage.note(node, "old-copy")
    (witness,) = node.state.glob("*.witness")
    for place in range(0, witness.stat().st_size, _WITNESS_BLOCK):
        copy_directory(old_data, node.data)
        roll_back_state(true_state, node.state)
        with witness.open("r+b") as file:
            file.seek(place)
            file.write(bytes(512))
        fleet.start(node)
        stage.expect_up(node)
        time.sleep(1.5)  # A sound follower waits a second for the primary before it serves.
        if served_version(node.address) is not None:
            raise Unexpected("P6", f"{node.name} serves an old disk, with its witness spoiled at {place}")
        node.kill()
    fleet.network.heal(node.name)
    fleet.start(node)


def rollback(stage: Stage) -> None:
    """Rolls back a whole follower, witness included, while it can reach the primary."""
    node = stage.follower()
    old_data, old_state = stage.age(node)
    copy_directory(old_data, node.data)
    put_back = copy_directory if stage.random.random() < 0.5 else roll_back_state
    put_back(old_state, node.state)
    stage.note(node, "rollback")
    stage.fleet.start(node)


def restore_follower(stage: Stage) -> None:
    backup = stage.backup(stage.any_node(), "follower.backup")
    stage.hold()
    node = stage.follower()
    node.kill()
    if stage.random.random() < 0.5:
        shutil.rmtree(node.data)
    stage.restore(node, backup)
    _start_maybe_offline(stage, node, may_serve_offline=True)


def _rot(stage: Stage, path: Path, places: int) -> None:
    with path.open("r+b") as file:
        size = os.fstat(file.fileno()).st_size
        # A log corrects up to four bad bytes by itself.
        rot = b"rot" * (6 if path.stem in ("log", "ids") else 1)
        if path.name == "data":
            offsets = draw_offsets(path.parent, stage.random, places)
        else:
            offsets = [stage.random.randrange(size - len(rot)) for _ in range(places) if size > len(rot)]
        for offset in offsets:
            file.seek(offset)
            file.write(rot)


def damage(stage: Stage) -> None:
    """Overwrites bytes in a node's pages. It must never serve them, and must mend them unaided."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        node.stop()
        if node is stage.fleet.primary:
            stage.ship_last_commits()  # It can mend only those pages that some follower has.
        stage.note(node, "damage")
        _rot(stage, node.data / "data", 10)
        stage.fleet.start(node)
        stage.expect("damage", f"{node.name} can read every key again", lambda: _reads_everything(node))


def _reads_everything(node: Node) -> bool:
    with Connection(node.address, 30.0) as link:
        reply = link.call("RANGE", "", "")
        while not isinstance(reply, Refusal) and reply[3]:
            reply = link.call("RANGE", reply[2][-2], "")
    return not isinstance(reply, Refusal)


def live_damage(stage: Stage) -> None:
    """Pages rot under a running node, cached or not. Its disk must become sound again unaided."""
    fleet, node = stage.fleet, stage.any_node()

    def is_sound() -> bool:
        time.sleep(1.0)
        node.stop()
        try:
            fleet.run("verify", *node.directories)
        except Unexpected:
            fleet.start(node, options=["--scrub-rate", "500MB"])
            stage.expect_serving(node, "damage", "beside damaged pages")
            return False
        fleet.start(node)
        return True

    with stage.outage(node is fleet.primary):
        stage.note(node, "damage")
        _rot(stage, node.data / "data", 10)
        stage.hold()
        stage.expect("damage", f"{node.name} mends its disk", is_sound)


def damage_files(stage: Stage) -> None:
    """Damages, shortens or removes any one file of a killed follower: log, header or pages."""
    node = stage.follower()
    node.kill()
    harm_one_file(stage, node)
    stage.fleet.start(node)
    stage.expect("damage", f"{node.name} can read every key again", lambda: _reads_everything(node))


def harm_one_file(stage: Stage, node: Node, spared: Sequence[str] = ()) -> None:
    files = [path for path in node.data.iterdir() if path.is_file() and path.name not in spared]
    path = stage.random.choice(sorted(files))
    harm = stage.random.choice(["rot", "shorten", "remove"])
    print(f"  {harm} {path}", flush=True)
    stage.note(node, "damage-files")
    if harm == "rot":
        _rot(stage, path, 3)
    elif harm == "shorten":
        os.truncate(path, stage.random.randint(0, path.stat().st_size))
    else:
        path.unlink()
