"""What a node's start makes of its files: a long log, a damaged one, a lost witness."""

import shutil
import time

from .faults_disk import harm_one_file
from .faults_primary import expect_jump, expect_no_service
from .fleet import Node, Unexpected
from .recorder import served_version
from .stage import Stage, copy_directory

# Secrets are the operator's to keep. Pages can be mended only while a follower has them: see `damage`.
_SPARED = ["primary.key", "join.token", "data"]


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
