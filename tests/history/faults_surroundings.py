"""What other programs do to a running node."""

import shutil
import signal

from .stage import Stage


def deleted_files(stage: Stage) -> None:
    """Deletes files that a node is writing. It must put them back with every commit that it acknowledged."""
    node = stage.any_node()
    stage.expect_serving(node, "P5", "before its files are deleted")
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "deleted-files")
        chosen = stage.random.choice(
            [[node.data / "data"], list(node.data.glob("log.*")), [node.data], [node.state]]
        )
        for path in chosen:
            if path.is_dir():
                shutil.rmtree(path, ignore_errors=True)
            else:
                path.unlink(missing_ok=True)
        stage.hold()
        node.stop()
        stage.fleet.run("verify", *node.directories)
        stage.fleet.start(node)


def stray_signals(stage: Stage) -> None:
    for node in stage.fleet.nodes:
        stage.expect_up(node)
        stage.note(node, "stray-signals")
        node.send_signal(stage.random.choice([signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2, signal.SIGPIPE]))
    stage.expect_commits("after signals")
