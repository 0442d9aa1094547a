"""Operators' mistakes. Each must be refused, and the record shows whether it changed anything."""

from .stage import Stage


def refused_commands(stage: Stage) -> None:
    """Restores of a running node or from a spoiled backup; promotions with a foreign key or dead peers."""
    fleet, node = stage.fleet, stage.any_node()
    stage.note(node, "refused-commands")
    backup = stage.backup(stage.any_node(), "follower.backup")
    restore, promote = ["restore", *node.directories], ["promote", *node.directories, "--key-file"]
    for words in restore, [*restore, "--from", backup], [*promote, fleet.key]:
        stage.expect_refusal("commands", *words)
    with stage.outage(node is fleet.primary):
        node.kill()
        stage.expect_refusal("commands", *restore, "--from", stage.spoiled(backup))
        if node is not fleet.primary:
            stage.expect_refusal("commands", *promote, fleet.foreign_key())
            dead_peer = fleet.hidden(node).address
            stage.expect_refusal("sync", *promote, fleet.key, "--peers", dead_peer, "--patience", "300ms")
        stage.cut_off(node)
        fleet.start(node)
        stage.expect_serving(node, "commands", "as before, after refused commands")
        fleet.network.heal(node.name)
