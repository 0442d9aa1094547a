"""Operators' mistakes. Each must be refused, and the record shows whether it changed anything."""

import shutil

from .fleet import Unexpected
from .recorder import served_version
from .stage import Stage, copy_directory


def refused_commands(stage: Stage) -> None:
    """Restores of a running node or from a spoiled backup; promotions with a foreign key or a primary."""
    fleet, node = stage.fleet, stage.any_node()
    stage.note(node, "refused-commands")
    backup = stage.backup(stage.any_node(), "follower.backup")
    restore, promote = ["restore", *node.directories], ["promote", *node.directories, "--force", "--key-file"]
    for words in restore, [*restore, "--from", backup], [*promote, fleet.key]:
        stage.expect_refusal("commands", *words)
    with stage.outage(node is fleet.primary):
        node.kill()
        stage.expect_refusal("commands", *restore, "--from", stage.spoiled(backup))
        if node is not fleet.primary:
            stage.expect_refusal("commands", *promote, fleet.foreign_key())
            stage.expect_refusal("restore", *promote, fleet.key)
        stage.cut_off(node)
        fleet.start(node)
        stage.expect_serving(node, "commands", "as before, after refused commands")
        fleet.network.heal(node.name)


def absent_holder(stage: Stage) -> None:
    """The followers that hold the last commits are down. No promotion may pass for one that loses nothing."""
    fleet, heir = stage.fleet, stage.relay()
    others = [node for node in fleet.followers if node is not heir]
    if not others:
        return
    stage.note(heir, "absent-holder")
    stage.expect_caught_up(*fleet.nodes)
    heir.kill()
    for _ in range(2):  # The second lot was surely sent after the heir died.
        stage.expect_commits("without the heir")
    with stage.outage():
        for node in fleet.primary, *others:
            node.kill()
        refusal = stage.expect_refusal("restore", "promote", *heir.directories, "--key-file", fleet.key)
        if "--force" not in refusal:
            raise Unexpected("sync", f"the promotion failed for another reason: {refusal}")
        for node in fleet.nodes:
            fleet.start(node)


def torn_copy(stage: Stage) -> None:
    """The primary's data file is older than its other files, as after a slow copy. No restore may take it."""
    fleet, node = stage.fleet, stage.fleet.primary
    true_data, old_file = node.home / "true-data", node.home / "old-file"
    stage.note(node, "torn-copy")
    with stage.outage():
        node.stop()
        shutil.copy(node.data / "data", old_file)
        fleet.start(node)
        stage.expect_serving(node, "P1", "after a clean stop")
        version = served_version(node.address) or 0
        stage.expect("P7", "commits go on", lambda: (served_version(node.address) or 0) > version + 200)
        node.stop()
        copy_directory(node.data, true_data)
        shutil.copy(old_file, node.data / "data")
        stage.expect_refusal("commands", "restore", *node.directories, "--force")
        copy_directory(true_data, node.data)
        fleet.start(node)
