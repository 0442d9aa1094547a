"""Faults of the wall clock. They need libfaketime."""

import os
import sysconfig
import time
from collections.abc import Callable
from pathlib import Path

from .faults_primary import expect_fenced, expect_jump, forced_promotion, promote_alone, write_past
from .fleet import Node, Unexpected
from .recorder import served_version
from .stage import Stage

_FAKETIME = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1"
_QUIET_BYTES = 200_000  # Room for handshakes and pulses.


def _faked(**settings: str) -> dict[str, str]:
    os.stat(_FAKETIME)  # The loader would only warn.
    steady = {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"}
    return {"LD_PRELOAD": _FAKETIME, **steady, **settings}


def _stopped_at(microseconds: int) -> dict[str, str]:
    seconds, rest = divmod(microseconds, 10**6)
    return _faked(FAKETIME=time.strftime(f"%F %T.{rest:06}", time.gmtime(seconds)), TZ="UTC")


def leaping_clock(stage: Stage, node: Node) -> tuple[dict[str, str], Callable[[], None]]:
    """An environment to start the node with, and a function that moves its clock."""
    offset = stage.fleet.root / "clock-offset"
    faked = _faked(FAKETIME_TIMESTAMP_FILE=str(offset), FAKETIME_CACHE_DURATION="1")

    def leap() -> None:
        stage.note(node, "clock-jump")
        draft = offset.with_suffix(".new")
        draft.write_text(stage.random.choice("+-") + stage.random.choice(["5", "1h", "30d", "10y"]))
        draft.replace(offset)

    return faked, leap


def clock_jump(stage: Stage) -> None:
    """A node's wall clock leaps by seconds or years, either way, while it runs and between its starts."""
    node = stage.any_node()
    faked, leap = leaping_clock(stage, node)
    with stage.outage(node is stage.fleet.primary):
        node.kill()
        leap()
        stage.fleet.start(node, environment=faked)
        for _ in range(3):
            leap()
            time.sleep(1.5)
            stage.expect_commits("after a clock jump")
            stage.expect_caught_up(*stage.fleet.nodes)
        node.kill()
        stage.fleet.start(node)


def slow_clock(stage: Stage) -> None:
    """A restore and a promotion with a clock that is behind the last jump must still jump past it.

    The backup itself is from before that jump.
    """
    fleet, primary, heir = stage.fleet, stage.fleet.primary, stage.relay()
    backup = stage.backup(primary, "primary.backup")
    slow = _stopped_at(_restore_in_place(stage) - 100_000)
    restore: list[str | Path] = ["restore", *primary.directories, "--from", backup, "--force"]
    for node, words in (primary, restore), (heir, forced_promotion(stage, heir)):
        stage.expect_commits("after a jump")
        stage.expect_caught_up(*fleet.nodes)
        with stage.outage():
            primary.kill()
            node.kill()
            newest = stage.survey.newest_version()
            stage.note(node, str(words[0]))
            fleet.run(*words, environment=slow)
            fleet.primary = node
            expect_jump(stage, 0)
        if stage.record.eras()[-1].start <= newest:
            raise Unexpected("clock", f"{node.name} did not jump past version {newest}")
    (primary.data / "primary.key").unlink()
    fleet.start(primary)


def earlier_jump(stage: Stage) -> None:
    """A relay that missed a jump is promoted with a slow clock, so its later jump has the lower number.

    Only this scenario talks to it. No follower may take its data, and it must fence itself. The other
    jump knew nothing of its commits, below that jump or past it, so it keeps them until it is restored.
    """
    fleet, heir = stage.fleet, stage.relay()
    overlaps = stage.random.random() < 0.5
    heir.kill()
    time.sleep(1.0)  # The slow clock must still be ahead of every jump that the relay knows.
    jump = _restore_in_place(stage)
    stage.expect_commits("after a restore")
    stage.expect_caught_up(*(node for node in fleet.nodes if node is not heir))
    stage.note(heir, "promote")
    slow = _stopped_at(jump - (1000 if overlaps else 500_000))
    promote_alone(stage, heir, environment=slow)
    impostor = fleet.hidden(heir)
    with stage.outage():
        stage.cut_off(heir)
        fleet.start(impostor, as_primary=True)
        try:
            stage.expect_serving(impostor, "restore", "while it cannot know of the other jump")
            if (served_version(impostor.address) or 0) >= jump:
                raise Unexpected("clock", f"{heir.name} did not jump to the time on its clock")
            write_past(impostor, stage.survey.newest_version() + 2000 if overlaps else 1)
            fleet.primary.kill()
            fleet.network.heal(heir.name)
            expect_fenced(stage, impostor)
        finally:
            impostor.kill()
        fleet.start(fleet.primary)
    (heir.data / "primary.key").unlink()
    fleet.start(heir)

    # Its witness may have a signed header of its own history, which fences the primary.
    def is_fenced() -> bool:
        return fleet.primary.info()["state"] == "fenced"

    def has_diverged() -> bool:
        state = heir.info()["state"]
        # A primary that is fenced in its roll call shows no version to compare with.
        return state == "diverged" or (state == "loading" and is_fenced())

    stage.expect("P4", f"{heir.name} has diverged", has_diverged)
    with stage.outage(is_fenced()):
        _expect_quiet_link(stage, heir)
        heir.kill()
        if is_fenced():
            _restore_in_place(stage)
    stage.restore(heir, stage.backup(fleet.primary, "follower.backup"))
    fleet.start(heir)


def _expect_quiet_link(stage: Stage, node: Node) -> None:
    """A node that can only refuse what it is sent must stop asking for it."""

    def is_quiet() -> bool:
        before = stage.fleet.network.received[node.name]
        time.sleep(3.0)
        return stage.fleet.network.received[node.name] - before < _QUIET_BYTES

    stage.expect("P7", f"{node.name} is sent no more snapshots", is_quiet)


def _restore_in_place(stage: Stage) -> int:
    """Returns the version that the primary jumped to."""
    with stage.outage():
        stage.fleet.primary.kill()
        stage.restore(stage.fleet.primary, None)
        expect_jump(stage, 0)
    return stage.record.eras()[-1].start
