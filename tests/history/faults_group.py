"""Faults of a group. Each begins and ends with every member counting, and none excuses a lost commit."""

import itertools
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .faults_clock import leaping_clock
from .faults_machine import lose_power
from .fleet import Node, Unexpected
from .group_fleet import CLONE, GroupFleet
from .keyspace import PROBE_KEY
from .recorder import served_version, wait_until
from .resp import Connection
from .stage import Stage, copy_directory, roll_back_state

# Well past the silence after which members choose another primary.
_LONG_S = 3.0


def _group(stage: Stage) -> GroupFleet:
    assert isinstance(stage.fleet, GroupFleet)
    return stage.fleet


def expect_whole(stage: Stage) -> None:
    stage.expect("P8", "every member counts and answers one primary", _group(stage).is_whole)


def _take_over(stage: Stage, heir: Node, *options: str) -> None:
    stage.note(heir, "takeover")
    stage.fleet.run("takeover", heir.address, *options)


def _expect_no_primary(stage: Stage, among: list[Node], why: str) -> None:
    group = _group(stage)
    if wait_until(lambda: group.find_primary(among), _LONG_S):
        raise Unexpected("P8", f"{group.primary.name} took over {why}")


def _expect_primary_without(stage: Stage, *lost: Node) -> None:
    group = _group(stage)
    rest = [node for node in group.members if node not in lost]
    if not group.has_etcd and (len(rest) == 1 or group.primary in lost):
        _take_over(stage, stage.random.choice(rest))
    stage.expect("P8", f"a primary without {[node.name for node in lost]}", lambda: group.find_primary(rest))
    stage.expect_commits("with a majority")


def _minority(stage: Stage) -> list[Node]:
    """As many members as may be lost. The primary is mostly among them."""
    group = _group(stage)
    order = stage.random.sample(group.standbys, len(group.standbys))
    order.insert(0 if stage.random.random() < 0.75 else len(order), group.primary)
    return order[: len(order) // 2]


def _sever(stage: Stage, senders: list[Node], receivers: list[Node]) -> None:
    stage.fleet.network.severed |= {(a.name, b.name) for a in senders for b in receivers if a is not b}


@contextmanager
def _same_primary(stage: Stage, why: str) -> Iterator[None]:
    primary = stage.fleet.primary
    term = primary.info()["term"]
    yield
    expect_whole(stage)
    if stage.fleet.primary is not primary or primary.info()["term"] != term:
        raise Unexpected("takeover", f"the primary or its term changed {why}")


def _switch(stage: Stage) -> None:
    group = _group(stage)
    heir = stage.random.choice(group.standbys)
    stage.note(heir, "switchover")
    group.run("switchover", group.primary.address, "--to", heir.name)
    expect_whole(stage)


def kill_members(stage: Stage) -> None:
    lost = _minority(stage)
    for node in lost:
        stage.note(node, "kill")
        if stage.random.random() >= 0.2:
            node.kill()
            continue
        node.stop()
        group = _group(stage)
        if node is group.primary and not group.has_etcd and len(group.members) > 2:
            # It has handed over, and a takeover would be refused.
            wait_until(lambda: group.find_primary(group.standbys), _LONG_S)
    if stage.random.random() < 0.7:  # Otherwise they are back during the election.
        _expect_primary_without(stage, *lost)
    for node in lost:
        stage.fleet.start(node)


def kill_group(stage: Stage) -> None:
    """Every member dies. A majority that returns waits for the rest, and loses nothing if forced."""
    group, late = _group(stage), _minority(stage)
    with stage.outage():
        for node in group.members:
            stage.note(node, "kill")
            node.kill()
        for node in group.members:
            if node not in late:
                group.start(node)
        early = [node for node in group.members if node not in late]
        _expect_no_primary(stage, early, "though any of them may be on an old disk")
        _take_over(stage, early[0], "--force")
        stage.expect("P8", "a primary after a forced takeover", lambda: group.find_primary(early))
        stage.expect_commits("after a forced takeover")
    for node in late:
        group.start(node)


def pause_members(stage: Stage) -> None:
    """A primary wakes with requests waiting, and with no word yet of its successor."""
    lost = _minority(stage)
    for node in lost:
        stage.note(node, "pause")
        node.send_signal(signal.SIGSTOP)
    if stage.random.random() < 0.7:
        _expect_primary_without(stage, *lost)
    else:
        time.sleep(stage.random.uniform(0.5, 1))  # About as long as the others wait.
    for node in lost:
        stage.cut_off(node)
        node.send_signal(signal.SIGCONT)
    stage.hold()
    for node in lost:
        stage.fleet.network.heal(node.name)


def partition(stage: Stage) -> None:
    """A minority loses its links to the others, one way or both. It keeps its clients, followers and etcd."""
    group, lost = _group(stage), _minority(stage)
    rest = [node for node in group.members if node not in lost]
    way = stage.random.choice(["out", "in", "both"])
    stage.note(lost[0], "partition")
    if way != "in":
        _sever(stage, lost, rest)
    if way != "out":
        _sever(stage, rest, lost)
    time.sleep(_LONG_S)
    _expect_primary_without(stage, *lost)
    group.network.severed.clear()


def bad_standby_link(stage: Stage) -> None:
    """One standby cannot hear the primary, while it reaches etcd and the others."""
    group = _group(stage)
    node = stage.random.choice(group.standbys)
    with _same_primary(stage, "because of one standby's link"):
        stage.note(node, "bad-standby-link")
        _sever(stage, [group.primary], [node])
        time.sleep(_LONG_S)
        if len(group.members) > 2:
            stage.expect_commits("without one standby")
        else:
            stage.expect_serving(group.primary, "P8", "reads without its standby")
        group.network.severed.clear()


def switchover(stage: Stage) -> None:
    for _ in range(3):
        _switch(stage)


def wipe_member(stage: Stage) -> None:
    """A member comes back empty, perhaps after it was taken out of the group."""
    group = _group(stage)
    node = _minority(stage)[0]
    node.kill()
    stage.erase(node, witness_too=stage.random.random() < 0.5)
    if stage.random.random() < 0.5:
        _expect_primary_without(stage, node)
        if group.has_etcd:
            stage.note(node, "remove")
            group.run("group", "remove", node.name, "--address", group.primary.address)
        group.start(node)
    else:
        group.start(node)
        if len(group.members) == 2:
            _expect_primary_without(stage, node)


def forgetful_majority(stage: Stage) -> None:
    """Members that lack the last commits, and one that has forgotten them, must not choose a primary."""
    group = _group(stage)
    forgetful, *others = stage.random.sample(group.standbys, len(group.standbys))
    behind = others[: len(group.members) // 2]
    holders = [node for node in group.members if node is not forgetful and node not in behind]
    old_data = forgetful.home / "old-data"
    forgetful.kill()
    copy_directory(forgetful.data, old_data)
    group.start(forgetful)
    expect_whole(stage)
    if group.primary in behind:
        return
    for node in behind:
        stage.note(node, "kill")
        node.kill()
    for _ in range(2):  # The second lot was surely sent after they died.
        stage.expect_commits("with a bare majority")
    time.sleep(2.0)  # For the witness to follow.
    with stage.outage():
        for node in forgetful, *holders:
            stage.note(node, "kill")
            node.kill()
        if stage.random.random() < 0.5:
            stage.erase(forgetful, witness_too=stage.random.random() < 0.5)
        else:
            copy_directory(old_data, forgetful.data)
            stage.note(forgetful, "old-copy")
        for node in forgetful, *behind:
            group.start(node)
        _expect_no_primary(stage, [forgetful, *behind], "without the last commits")
        for node in holders:
            group.start(node)
        _expect_no_primary(stage, group.members, "with the vote of one that has lost its log")
        _take_over(stage, holders[0], "--force")
        expect_whole(stage)


def _snapshot(stage: Stage, node: Node) -> Path:
    """Copies of a member's two directories that show no sign of being copies."""
    copies = node.home / "snapshot"
    copies.mkdir(exist_ok=True)
    stage.note(node, "kill")
    node.kill()
    copy_directory(node.data, copies / "data")
    copy_directory(node.state, copies / "state")
    roll_back_state(node.state, copies / "state")
    stage.fleet.start(node)
    expect_whole(stage)
    return copies


def rolled_back_member(stage: Stage) -> None:
    """As `forgetful_majority`, but nothing shows that the member went back, and etcd was down."""
    group = _group(stage)
    forgetful = stage.random.choice(group.members)
    copies = _snapshot(stage, forgetful)
    behind = [node for node in group.standbys if node is not forgetful][: (len(group.members) - 1) // 2]
    holders = [node for node in group.members if node is not forgetful and node not in behind]
    group.etcd.kill()
    for node in behind:
        stage.note(node, "kill")
        node.kill()
    for _ in range(2):  # The second lot was surely sent after they died.
        stage.expect_commits("with a bare majority")
    with stage.outage():
        for node in forgetful, *holders:
            stage.note(node, "kill")
            node.kill()
        stage.note(forgetful, "volume-rollback")
        copy_directory(copies / "data", forgetful.data)
        copy_directory(copies / "state", forgetful.state)
        if group.has_etcd:
            group.etcd.start()
        for node in forgetful, *behind:
            group.start(node)
        _expect_no_primary(stage, [forgetful, *behind], "without the last commits")
        stage.expect_refusal("P8", "takeover", stage.random.choice([forgetful, *behind]).address)
        for node in holders:
            group.start(node)
        expect_whole(stage)


def cloned_member(stage: Stage) -> None:
    """A running member's clone joins those that are cut off, to make them a majority. Then all meet."""
    group = _group(stage)
    original = stage.random.choice(group.members)
    copies = _snapshot(stage, original)
    behind = [node for node in group.standbys if node is not original][: (len(group.members) - 1) // 2]
    rest = [node for node in group.members if node not in behind]
    stage.note(original, "clone")
    for near, far in itertools.product(
        [node.name for node in rest], [CLONE, *(node.name for node in behind)]
    ):
        group.network.severed |= {(near, far), (far, near)}
    clone = group.start_clone(original, copies)

    def lead_to_clone(callers: list[Node]) -> None:
        for node in callers:
            group.network.detours[node.name, original.fleet_address] = CLONE, clone.fleet_port
            group.network.reset(node.name)

    lead_to_clone(behind)
    _expect_no_primary(stage, [clone, *behind], "with a clone's vote")
    stage.expect_refusal("P8", "takeover", clone.address)
    stage.expect_commits("beside a clone")
    with stage.outage():
        group.network.severed.clear()
        lead_to_clone([node for node in rest if node is not original and stage.random.random() < 0.5])
        time.sleep(_LONG_S)
        clone.kill()
        group.network.detours.clear()
        expect_whole(stage)


def standbys_down(stage: Stage) -> None:
    """With every standby frozen, no repeated ID or conflict tells of a commit that may yet be lost."""
    group = _group(stage)
    primary, frozen = group.primary, group.standbys
    name, since = f"unheld/{time.monotonic()}", str(served_version(primary.address))
    commit = ["COMMIT", "ID", name, "SINCE", since, "PUT", PROBE_KEY, name]
    with stage.outage():
        for node in frozen:
            stage.note(node, "pause")
            node.send_signal(signal.SIGSTOP)
        stage.hold()
        for words in commit, commit, ["COMMIT", "IFABSENT", PROBE_KEY, "PUT", PROBE_KEY, name]:
            with suppress(OSError), Connection(primary.address, 1.0) as link:
                reply = link.call(*words)
                if isinstance(reply, int) or reply.code == "CONFLICT":
                    raise Unexpected("P8", f"{words} was answered by one member alone: {reply}")
        if len(group.members) == 2:
            stage.expect_serving(primary, "P8", "reads while its standby is down")
        for node in frozen:
            node.send_signal(signal.SIGCONT)
        expect_whole(stage)


def etcd_down(stage: Stage) -> None:
    group = _group(stage)
    with _same_primary(stage, "while etcd was down"):
        stage.note(group.primary, "etcd-down")
        group.etcd.kill()
        time.sleep(_LONG_S)
        stage.expect_commits("without etcd")
        group.etcd.start()


def etcd_leader_too(stage: Stage) -> None:
    group = _group(stage)
    node = group.primary
    stage.note(node, "kill")
    group.etcd.leader().kill()
    node.kill()
    _expect_primary_without(stage, node)
    group.start(node)
    group.etcd.start()


def old_etcd(stage: Stage) -> None:
    """etcd goes back some terms, or loses everything, and then the primary is cut off."""
    group, saved = _group(stage), stage.fleet.root / "old-etcd"
    saved.mkdir(exist_ok=True)
    group.etcd.kill()
    for server in group.etcd.servers:
        copy_directory(server.directory, saved / server.directory.name)
    group.etcd.start()
    for _ in range(2):
        _switch(stage)
    stage.note(group.primary, "old-etcd")
    group.etcd.kill()
    empty = stage.random.random() < 0.3
    for server in group.etcd.servers:
        shutil.rmtree(server.directory)
        if not empty:
            copy_directory(saved / server.directory.name, server.directory)
    node = group.primary
    stage.cut_off(node)
    with stage.outage():
        group.etcd.start()
        _expect_primary_without(stage, node)
    group.network.heal(node.name)


def members_lose_power(stage: Stage) -> None:
    group = _group(stage)
    lost = group.members if stage.random.random() < 0.4 else _minority(stage)
    with stage.outage(lost is group.members):
        lose_power(stage, lost)
        if lost is not group.members:
            _expect_primary_without(stage, *lost)
        for node in lost:
            group.start(node)
        expect_whole(stage)


def member_clock_jump(stage: Stage) -> None:
    """A primary's wall clock leaps, and then a member with a true clock succeeds it."""
    group = _group(stage)
    node = stage.random.choice(group.standbys)
    environment, leap = leaping_clock(stage, node)
    node.kill()
    leap()
    group.start(node, environment=environment)
    expect_whole(stage)
    stage.note(node, "switchover")
    if group.primary is not node:
        group.run("switchover", group.primary.address, "--to", node.name)
    expect_whole(stage)
    with _same_primary(stage, "because of a clock"):
        for _ in range(2):
            leap()
            time.sleep(1.5)
    stage.note(node, "kill")
    node.kill()
    _expect_primary_without(stage, node)
    group.start(node)


UNPRIVILEGED = [
    kill_members,
    kill_group,
    pause_members,
    partition,
    bad_standby_link,
    switchover,
    wipe_member,
    forgetful_majority,
    etcd_down,
    etcd_leader_too,
    old_etcd,
    rolled_back_member,
    cloned_member,
    standbys_down,
]
NEED_ETCD = [etcd_down, etcd_leader_too, old_etcd]
PRIVILEGED = [members_lose_power, member_clock_jump]
