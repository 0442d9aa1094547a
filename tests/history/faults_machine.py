"""Faults below the process: power and the file system. They need root and strace."""

import errno
import fcntl
import os
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .faults_primary import revoked_backup
from .fleet import Node
from .recorder import wait_until
from .stage import Stage

_BLOCK = 4096
_EXT4_IOC_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_SYNCS, _WRITES = "fsync,fdatasync", "pwrite64,pwritev,pwritev2"


def make_disk(node: Node, megabytes: int) -> None:
    """Gives a node an ext4 file system of its own, in a file."""
    subprocess.run(
        ["mkfs.ext4", "-q", "-m", "0", node.home / "image", f"{megabytes}M"],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    _mount(node)


def _mount(node: Node) -> None:
    subprocess.run(["mount", "-o", "loop", node.home / "image", node.disk], check=True)


def _cut_power(node: Node) -> None:
    """Drops all that the node's file system had not synced: data, sizes and directory entries."""
    descriptor = os.open(node.disk, os.O_RDONLY)
    try:
        if os.fstat(descriptor).st_dev == node.home.stat().st_dev:
            raise RuntimeError(f"{node.disk} is not a file system of its own")
        fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
    finally:
        os.close(descriptor)
    if not wait_until(lambda: not subprocess.run(["umount", "-q", node.disk]).returncode, 30):
        raise RuntimeError(f"{node.disk} stays busy")
    _mount(node)


def lose_power(stage: Stage, nodes: list[Node]) -> None:
    for node in nodes:
        stage.note(node, "power-loss")
        node.kill()
    for node in nodes:
        _cut_power(node)


def power_loss(stage: Stage) -> None:
    """One node loses power, and often again while it recovers or catches up."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        for _ in range(stage.random.randint(1, 4)):
            lose_power(stage, [node])
            stage.fleet.start(node)
            time.sleep(stage.random.random() ** 2 * 2)


def power_loss_and_rot(stage: Stage) -> None:
    """A follower loses power, and the very last records of its log with it. It then starts with no link."""
    node = stage.follower()
    lose_power(stage, [node])
    stage.note(node, "damage-files")
    with max(node.data.glob("log.*")).open("r+b") as log:
        end = len(log.read().rstrip(b"\0"))
        start = max(0, end - stage.random.randint(16, 4 * _BLOCK))
        log.seek(start)
        log.write(stage.random.choice([bytes, stage.random.randbytes])(end - start))
    stage.cut_off(node)
    stage.fleet.start(node)
    time.sleep(2.0)  # A sound follower waits a second for the primary before it serves.
    stage.fleet.network.heal(node.name)
    stage.expect_caught_up(node)


def blackout(stage: Stage) -> None:
    """Every node loses power. Each follower must then serve, alone, no less than it had shown."""
    fleet = stage.fleet
    with stage.outage():
        lose_power(stage, fleet.nodes)
        for node in fleet.followers:
            stage.cut_off(node)
            fleet.start(node)
        for node in fleet.followers:
            stage.expect_serving(node, "P5", "after a power loss, with no link")
        for node in fleet.followers:
            fleet.network.heal(node.name)
        fleet.start(fleet.primary)


def restored_key(stage: Stage) -> None:
    """A primary loses power soon after a restore onto a new disk, whose key nobody else has synced."""
    revoked_backup(stage)
    with stage.outage():
        lose_power(stage, [stage.fleet.primary])
        stage.fleet.start(stage.fleet.primary)


def full_disk(stage: Stage) -> None:
    node = stage.any_node()
    ballast = node.disk / "ballast"
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "full-disk")
        with ballast.open("wb", buffering=0) as file:
            for _ in range(40):  # Again and again, to take what the node frees.
                _fill(file.fileno())
                time.sleep(0.1)
        stage.hold()
        stage.expect_serving(node, "space", "reads on a full disk")
        if stage.random.random() < 0.3:
            node.kill()
            stage.fleet.start(node)
            stage.expect_serving(node, "space", "reads after a restart on a full disk")
        ballast.unlink()


def _fill(descriptor: int) -> None:
    blocks = os.fstatvfs(descriptor).f_bavail
    while blocks:
        try:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, blocks * _BLOCK)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            blocks //= 2


@contextmanager
def _tampering(node: Node, calls: str, effect: str) -> Iterator[None]:
    assert node.process
    inject = ["-e", f"trace={calls}", "-e", f"inject={calls}:{effect}"]
    command = ["strace", "-qq", "-f", "-o", os.devnull, *inject, "-p", str(node.process.pid)]
    with subprocess.Popen(command) as tracer:
        try:
            yield
            if tracer.poll():
                raise RuntimeError(f"strace could not attach to {node.name}")
        finally:
            tracer.terminate()


def failed_disk(stage: Stage) -> None:
    """A node's syncs or writes fail with EIO. It must go on serving reads."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "failed-disk")
        with _tampering(node, stage.random.choice([_SYNCS, _WRITES]), "error=EIO"):
            stage.expect("space", f"{node.name} says so", lambda: node.info()["state"] == "failed")
        stage.hold()
        stage.expect_serving(node, "space", "reads after its disk failed")
        node.kill()
        stage.fleet.start(node)


def slow_disk(stage: Stage) -> None:
    """Each sync takes 200 ms. Power then fails, most likely while one waits and has not begun."""
    node = stage.any_node()
    with stage.outage(node is stage.fleet.primary):
        stage.note(node, "slow-disk")
        with _tampering(node, _SYNCS, "delay_enter=200ms"):
            stage.hold()
            stage.expect_commits("beside a slow disk")
            stage.expect_serving(node, "space", "reads on a slow disk")
            stage.hold()
            lose_power(stage, [node])
        stage.fleet.start(node)
