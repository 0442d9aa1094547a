"""What a node's start makes of its files: a long log, a damaged or lost one, old IDs, a lost witness."""

import os
import shutil
import time

from .bulk import commit_large, purge_large
from .faults_disk import harm_one_file
from .faults_primary import expect_jump, expect_no_service
from .fleet import Node, Unexpected
from .keyspace import PROBE_KEY
from .recorder import served_version, wait_until
from .resp import Connection
from .stage import Stage, copy_directory

# Secrets are the operator's to keep. Pages can be mended only while a follower has them: see `damage`.
_SPARED = ["primary.key", "join.token", "data"]
_LATER_COMMITS = 900_000


def long_replay(stage: Stage) -> None:
    """A node with a large cache puts off its checkpoint. It is killed, and must recover with a tiny one."""
    fleet, node = stage.fleet, stage.any_node()
    with stage.outage(node is fleet.primary):
        stage.note(node, "long-replay")
        node.stop()
        fleet.start(node, cache_mb=1024)
        for _ in range(5):
            stage.expect_commits("after a restart")
            stage.hold()
        stage.expect_caught_up(node)
        node.kill()
        fleet.start(node, cache_mb=4)
        stage.expect_commits("after a restart with a smaller cache")
        stage.expect_caught_up(*fleet.nodes)
        node.kill()
        fleet.start(node)


def damage_primary_files(stage: Stage) -> None:
    """Harms a killed primary's log, IDs, header or notes. It must lose nothing, or else serve nothing.

    The record tells whether it lost anything. If it does not serve, its disk is put back or restored.
    """
    fleet, node = stage.fleet, stage.fleet.primary
    true_data = node.home / "true-data"
    with stage.outage():
        node.kill()
        copy_directory(node.data, true_data)
        harm_one_file(stage, node, _SPARED)
        fleet.start(node)
        if _comes_to_serve(stage, node):
            return
        if stage.random.random() < 0.3:
            copy_directory(true_data, node.data)
            fleet.start(node)
        else:
            stage.restore(node, None)
            expect_jump(stage, 0)


def lost_ids(stage: Stage) -> None:
    """The primary loses the IDs of commits that it has applied, and whose answers never arrived."""
    fleet, node = stage.fleet, stage.fleet.primary
    with stage.outage():
        for follower in fleet.followers:
            follower.kill()
        stage.survey.set_deaf(True)
        time.sleep(1.0)
        node.stop()
        stage.note(node, "damage-files")
        newest = max(node.data.glob("ids.*"))
        os.truncate(newest, stage.random.randint(0, len(newest.read_bytes().rstrip(b"\0")) - 1))
        stage.survey.set_deaf(False)
        for each in fleet.nodes:
            fleet.start(each)
        stage.expect_commits("after a loss of IDs")


def hole_in_log(stage: Stage) -> None:
    """A sector of a killed primary's log is lost, where a follower has it. No operator comes."""
    fleet, node = stage.fleet, stage.fleet.primary
    mark = stage.random.randbytes(600)
    with Connection(node.address, 60.0) as link:
        version = link.call("COMMIT", "PUT", PROBE_KEY, mark)
    if not isinstance(version, int):
        raise Unexpected("protocol", f"a sound commit was refused: {version}")
    stage.expect_caught_up(stage.follower(), goal=version)
    with stage.outage():
        node.kill()
        stage.note(node, "damage-files")
        for path in node.data.glob("log.*"):
            if (place := path.read_bytes().find(mark)) >= 0:
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), stage.random.randbytes(512), place - place % 512)
        fleet.start(node)
        stage.expect_commits("after the primary has mended its log")


def _comes_to_serve(stage: Stage, node: Node) -> bool:
    """If not, the node is left stopped."""
    process, deadline = node.process, time.monotonic() + stage.record.setup().stall_limit_s
    assert process
    while process.poll() is None and time.monotonic() < deadline:
        try:
            if served_version(node.address) is not None:
                return True
            if node.info()["state"] == "fenced":
                node.kill()
                return False
        except OSError:
            time.sleep(0.05)
    if (process.poll() or 0) <= 0:
        raise Unexpected("crash", f"{node.name} met damage, and its status is {process.returncode}")
    node.process = None
    return False


def lost_primary_witness(stage: Stage) -> None:
    """A primary without a witness serves nothing. A restore then accepts its data, and loses none."""
    node = stage.fleet.primary
    with stage.outage():
        node.kill()
        acknowledged = stage.survey.newest_version()
        shutil.rmtree(node.state)
        stage.note(node, "replace")
        expect_no_service(stage, node, "without a witness")
        stage.restore(node, None)
        expect_jump(stage, acknowledged)


def lost_log(stage: Stage) -> None:
    """A follower loses its whole log. Once it has caught up, it must again need no link to restart.

    It catches up by one delta too large for a log, and its pace keeps later steps from starting one.
    """
    fleet, node = stage.fleet, stage.follower()
    node.kill()
    stage.note(node, "damage-files")
    for path in node.data.glob("log.*"):
        path.unlink()
    version = commit_large(fleet.primary, {b"y%06d" % n: stage.random.randbytes(1500) for n in range(8000)})
    stage.hold()
    fleet.start(node, pace="5s")
    stage.expect_caught_up(node, goal=version)
    stage.restart_offline(node)
    fleet.network.heal(node.name)
    purge_large(stage)


def old_ids(stage: Stage) -> None:
    """A commit, and a conflict whose cause is gone, are repeated after a checkpoint and a kill."""
    fleet, node = stage.fleet, stage.fleet.primary
    name = f"old/{stage.random.getrandbits(64)}"
    since = served_version(node.address) or 0

    def commit() -> int:
        with Connection(node.address, 60.0) as link:
            reply = link.call("COMMIT", "ID", name, "SINCE", since, "PUT", PROBE_KEY, name)
        if not isinstance(reply, int):
            raise Unexpected("protocol", f"a sound commit was refused: {reply}")
        return reply

    def expect_conflict() -> None:
        words = ["ID", f"{name}/conflict", "SINCE", str(first), "IF", PROBE_KEY, "ready", "DEL", PROBE_KEY]
        with Connection(node.address, 60.0) as link:
            reply = link.call("COMMIT", *words)
            link.call("SET", PROBE_KEY, "ready")
        if isinstance(reply, int) or reply.code != "CONFLICT":
            raise Unexpected("once", f"a commit that had met a conflict got {reply}")

    stage.note(node, "old-ids")
    first = commit()
    expect_conflict()
    wait_until(lambda: stage.survey.newest_version() > first + _LATER_COMMITS, 35 * stage.hold_s)
    for end in node.stop, node.kill:
        with stage.outage():
            end()
            fleet.start(node)
            stage.expect_commits("after a restart")
        again = commit()
        expect_conflict()
        print(f"  repeated {stage.survey.newest_version() - first:,} commits later", flush=True)
        if again != first:
            raise Unexpected("once", f"the ID of version {first} committed again as version {again}")
