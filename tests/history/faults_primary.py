"""Faults that end a primary's history: an old disk, a restore, and promotion."""

import re
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .fleet import Node, Unexpected
from .keyspace import key_bytes
from .recorder import served_version
from .resp import Connection, encode
from .stage import Stage, copy_directory, roll_back_state

# A relay no longer lists a follower that it has not heard from for this long.
_FORGOTTEN_AFTER_S = 10.0


def expect_jump(stage: Stage, least_fork: int, most_fork: int | None = None) -> None:
    """Starts the primary, and checks where its new era branches off."""
    eras = len(stage.record.eras())
    stage.fleet.start(stage.fleet.primary)
    stage.expect("restore", "the primary serves a new era", lambda: len(stage.record.eras()) > eras)
    fork = stage.record.eras()[-1].fork
    if fork < least_fork or (most_fork is not None and fork > most_fork):
        raise Unexpected("restore", f"history forked at {fork}, outside {least_fork} to {most_fork}")
    stage.fleet.run("token", "confirm", "--address", stage.fleet.primary.address)


def expect_no_service(stage: Stage, node: Node, why: str) -> None:
    """The node may exit or stay up to say why."""
    stage.fleet.start(node, as_primary=True)
    time.sleep(1.0)
    with suppress(OSError):
        if served_version(node.address) is not None:
            raise Unexpected("P6", f"primary {node.name} serves {why}")
    with suppress(Unexpected):
        node.kill()


def expect_fenced(stage: Stage, node: Node) -> None:
    """It must stay so after a restart, with no follower to tell it again."""
    stage.expect("P4", "the false primary is fenced", lambda: node.info()["state"] == "fenced")
    stage.cut_off(node)
    node.kill()
    expect_no_service(stage, node, "after it was fenced")
    stage.fleet.network.heal(node.name)


def old_primary_disk(stage: Stage) -> None:
    """An earlier copy of the primary serves nothing. Then the right disk returns, or a restore follows."""
    node = stage.fleet.primary
    with stage.outage():
        old_data, _ = stage.age(node)
        copy_directory(node.data, node.home / "true-data")
        copy_directory(old_data, node.data)
        stage.note(node, "old-copy")
        expect_no_service(stage, node, "from an old disk")
        if stage.random.random() < 0.5:
            copy_directory(node.home / "true-data", node.data)
            stage.fleet.start(node)
        else:
            stage.restore(node, None)
            expect_jump(stage, 0)


def restore_primary(stage: Stage) -> None:
    """Restores the primary from a backup. One follower stays behind on the common part."""
    node, laggard = stage.fleet.primary, stage.follower()
    laggard.kill()
    stage.expect_caught_up(node)
    before = served_version(node.address) or 0
    backup = stage.backup(node, "primary.backup")
    after = served_version(node.address) or 0
    stage.hold()
    with stage.outage():
        node.kill()
        stage.restore(node, backup)
        expect_jump(stage, before, after)
    # Until then, a relay could still lead it down the abandoned branch.
    stage.expect_caught_up(*(other for other in stage.fleet.nodes if other is not laggard))
    stage.fleet.start(laggard)
    stage.expect_caught_up(laggard)
    if laggard.info()["snapshots_applied"] != "0":
        raise Unexpected("P4", f"{laggard.name} was on the common part, but did not go on by delta")


def wrong_branch(stage: Stage) -> None:
    """An abandoned follower is given a delta whose range of version numbers includes its own."""
    primary, node = stage.fleet.primary, stage.follower()
    ticket = stage.ticket(node)
    stage.expect_commits("with every node up")
    backup = stage.backup(primary, "primary.backup")
    after = served_version(primary.address) or 0
    stage.expect_caught_up(node, goal=after + 100)  # Some of so many commits changed a record.
    stage.note(node, "wrong-branch")
    stage.restart_offline(node)
    restore_id = node.info()["restore_id"]
    with stage.outage():
        primary.kill()
        stage.restore(primary, backup)
        expect_jump(stage, 0, after)
    stage.expect_commits("after a restore")
    stage.expect_delta_refused(node, stage.delta(ticket))
    stage.fleet.network.heal(node.name)
    stage.expect_caught_up(node)
    stage.expect("P4", f"{node.name} takes a snapshot", lambda: node.info()["snapshots_applied"] != "0")
    if node.info()["restore_id"] == restore_id:
        raise Unexpected("P3", f"{node.name} changed branch under restore id {restore_id}")
    if not node.info()["abandoned_file"]:
        raise Unexpected("restore", f"{node.name} gave up its versions without saving their records")


def forced_promotion(stage: Stage, heir: Node) -> list[str | Path]:
    return ["promote", *heir.directories, "--key-file", stage.fleet.key, "--force"]


def promote_alone(stage: Stage, heir: Node, environment: dict[str, str] = {}) -> None:
    """As an operator who cannot reach the fleet, so that the heir does not catch up."""
    stage.fleet.run(*forced_promotion(stage, heir), "--abandon", "--patience", "0", environment=environment)


def _promote(stage: Stage, heir: Node, peers: list[Node]) -> None:
    addresses = ",".join(peer.fleet_address for peer in peers)
    stage.run_maybe_twice(*forced_promotion(stage, heir), "--peers", addresses)


def _restart_leaves(stage: Stage, leaves: list[Node], relaying: bool) -> None:
    for leaf in leaves:
        leaf.kill()
        leaf.relays = relaying
        stage.fleet.start(leaf)
        stage.expect_serving(leaf, "P5", "after a plain restart, with the primary down")


def _is_fenced_unserved(node: Node) -> bool:
    state = node.info()["state"]
    if state == "serving":
        raise Unexpected("P4", f"{node.name} serves as the primary after it was replaced")
    return state == "fenced"


def promote(stage: Stage) -> None:
    """Loses the primary and promotes a relay that lags. The old primary may come back, stale."""
    fleet = stage.fleet
    old, heir = fleet.primary, stage.relay()
    peers = [node for node in fleet.followers if node.relays and node is not heir]
    with stage.outage():
        heir.kill()
        stage.hold()
        old.kill()
        shown = max(served_version(peer.address) or 0 for peer in peers)
        leaves = [node for node in fleet.followers if not node.relays]
        stage.note(heir, "promote")
        try:
            _promote(stage, heir, peers)
        except Unexpected as refusal:
            if not any(leaf.name in str(refusal).split(" gave status")[1] for leaf in leaves):
                raise
            # One is ahead of every relay: let the heir reach it, as the refusal says.
            _restart_leaves(stage, leaves, relaying=True)
            _promote(stage, heir, peers + leaves)
            # Later faults count on a leaf having nobody below it.
            _restart_leaves(stage, leaves, relaying=False)
        fleet.primary = heir
        expect_jump(stage, shown)
    if stage.random.random() < 0.6:
        stage.note(old, "stale-primary")
        fleet.start(old, as_primary=True)
        stage.expect("P4", "the old primary is fenced", lambda: _is_fenced_unserved(old))
        stage.hold()
        old.kill()
    if stage.random.random() < 0.5:
        (old.data / "primary.key").unlink()
    else:
        stage.erase(old, witness_too=stage.random.random() < 0.5)
    fleet.start(old)


def lone_holder(stage: Stage) -> None:
    """Only followers that cannot relay hold the last commits, and the primary is long gone.

    They keep calling the relays, so a promotion must fetch those commits or be refused.
    """
    fleet, heir = stage.fleet, stage.relay()
    relays = [node for node in fleet.followers if node.relays]
    leaves = [node for node in fleet.followers if not node.relays]
    peers = [node for node in relays if node is not heir]
    if not leaves:
        return
    stage.note(heir, "lone-holder")
    for node in relays:
        node.kill()
    for _ in range(2):  # The second lot was surely sent after the relays died.
        stage.expect_commits("without the relays")
    stage.expect_caught_up(*leaves, goal=served_version(fleet.primary.address))
    with stage.outage():
        fleet.primary.kill()
        for node in peers:
            fleet.start(node)
        time.sleep(_FORGOTTEN_AFTER_S + stage.random.uniform(2, 6))
        held = max(served_version(leaf.address) or 0 for leaf in leaves)
        stage.note(heir, "promote")
        try:
            _promote(stage, heir, peers)
        except Unexpected as failure:
            refusal = str(failure).partition(" gave status ")[2]
            if not any(re.search(rf"\b{leaf.name}\b", refusal) for leaf in leaves):
                raise Unexpected("restore", f"the refusal names no follower that is ahead: {refusal}")
            fleet.start(heir)
            stage.expect_serving(heir, "commands", "as before, after a refused promotion")
            fleet.start(fleet.primary)
        else:
            old, fleet.primary = fleet.primary, heir
            expect_jump(stage, held)
            (old.data / "primary.key").unlink()
            fleet.start(old)


def revoked_backup(stage: Stage) -> None:
    """A primary restored onto a new disk must refuse a revoked token, with no follower to remind it."""
    fleet, primary, thief = stage.fleet, stage.fleet.primary, stage.follower()
    others = [node for node in fleet.followers if node is not thief]
    name = f"stolen-{stage.random.getrandbits(32)}"
    stage.note(thief, "revoke")
    fleet.run("token", "issue", name, "--address", primary.address, "--output", fleet.token(name))
    thief.kill()
    fleet.run("token", "revoke", name, "--address", primary.address)
    before = served_version(primary.address) or 0
    backup = stage.backup(primary, "primary.backup")
    after = served_version(primary.address) or 0
    with stage.outage():
        for node in primary, *others:
            node.kill()
        shutil.rmtree(primary.data)
        primary.data.mkdir()
        shutil.copy(fleet.key, primary.data / "primary.key")
        stage.restore(primary, backup)
        expect_jump(stage, before, after)
        thief.token_name = name
        fleet.start(thief)
        stage.expect_serving(thief, "P5", "what it has")
        time.sleep(3.0)
        if (served_version(thief.address) or 0) > after or primary.info()["direct_followers"] != "0":
            raise Unexpected("tokens", f"the restored primary feeds {thief.name}, whose token is revoked")
        thief.kill()
        thief.token_name = "join"
        for node in fleet.followers:
            fleet.start(node)


def split_brain(stage: Stage) -> None:
    """Promotes a relay while the primary still runs, and lets followers wander between the two."""
    fleet = stage.fleet
    old, heir = fleet.primary, stage.relay()
    with stage.outage():
        heir.kill()
        stage.note(heir, "promote")
        promote_alone(stage, heir)
        fleet.primary = heir
        expect_jump(stage, 0)
    stage.expect("P4", "the old primary is fenced", lambda: old.info()["state"] == "fenced")
    for _ in range(4):
        stage.hold()
        node = stage.random.choice([node for node in fleet.followers if node is not old])
        node.kill()
        fleet.start(node)
    old.kill()
    (old.data / "primary.key").unlink()
    fleet.start(old)


def handover(stage: Stage) -> None:
    """A promotion with every node in step costs none of them a snapshot or its restore id."""
    fleet = stage.fleet
    old, heir = fleet.primary, stage.relay()

    def marks() -> list[tuple[str, str]]:
        infos = [node.info() for node in fleet.nodes if node not in (old, heir)]
        return [(info["restore_id"], info["snapshots_applied"]) for info in infos]

    with stage.outage():
        old.stop()
        stage.ship_last_commits()
        before, last = marks(), served_version(heir.address) or 0
        heir.stop()
        stage.note(heir, "promote")
        fleet.run(*forced_promotion(stage, heir))
        fleet.primary = heir
        expect_jump(stage, last, last)
    (old.data / "primary.key").unlink()
    fleet.start(old)
    stage.expect_commits("after a handover")
    stage.expect_caught_up(*fleet.nodes)
    if marks() != before or old.info()["snapshots_applied"] != "0":
        raise Unexpected("P4", f"restore ids and snapshots went from {before} to {marks()}")


def false_history(stage: Stage) -> None:
    """A primary's whole machine is rolled back and, cut off, takes other commits.

    Only this scenario talks to it. No follower may take its data, and it must fence itself.
    """
    fleet, node = stage.fleet, stage.fleet.primary
    with stage.outage():
        old_copies = stage.age(node)
        impostor = fleet.hidden(node)
        with _swapped_in(node, *old_copies):
            stage.note(node, "false-history")
            stage.cut_off(node)
            fleet.start(impostor, as_primary=True)
            try:
                stage.expect_serving(impostor, "restore", "while it cannot know of its rollback")
                newest = stage.survey.newest_version()
                if write_past(impostor, newest + stage.random.randint(-300, 2000)) <= newest:
                    raise Unexpected("P1", "a primary that reached no follower gave a version out again")
                fleet.network.heal(node.name)
                expect_fenced(stage, impostor)
            finally:
                impostor.kill()
        fleet.start(node)


@contextmanager
def _swapped_in(node: Node, data: Path, state: Path) -> Iterator[None]:
    true_data, true_state = node.home / "true-data", node.home / "true-state"
    copy_directory(node.data, true_data)
    copy_directory(node.state, true_state)
    copy_directory(data, node.data)
    roll_back_state(state, node.state)
    yield
    copy_directory(true_data, node.data)
    roll_back_state(true_state, node.state)


def write_past(node: Node, goal: int) -> int:
    """Returns the first version that it got."""
    with Connection(node.address, 60.0) as link:
        versions: list[int] = []
        while not versions or versions[-1] < goal:
            link.send(b"".join(encode(["COMMIT", "PUT", key_bytes(key), "false"]) for key in range(200)))
            versions += [link.receive() for _ in range(200)]
    return versions[0]


def stale_snapshot(stage: Stage) -> None:
    """Followers of an old primary move to a new one whose shared snapshot is by then 6 s old."""
    fleet = stage.fleet
    old, heir = fleet.primary, stage.relay()
    first = stage.random.choice([node for node in fleet.followers if not node.relays])
    with stage.outage():
        heir.kill()
        time.sleep(2.0)
        first.kill()
        stage.note(heir, "promote")
        promote_alone(stage, heir)
        fleet.primary = heir
        expect_jump(stage, 0)
    fleet.start(first, options=["--source", heir.fleet_address])
    time.sleep(6.0)
    old.kill()
    time.sleep(3.0)
    first.kill()
    fleet.start(first)
    (old.data / "primary.key").unlink()
    fleet.start(old)
