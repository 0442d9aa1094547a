"""A ship that is resumed from an image with its memory. A stopped process stands for the image, and a twin
with copies of its volume and of /dev/shm for the life that it forgets. Call own_mounts() first.
"""
import json
import signal

from faults import CONTROL, Disk, put, read, refuses_to_go_below, sh, version_and_epoch
from rig import BIN, TMP, Node, finish, until


def resume_and_judge(heard):
    """Unless the twin is `heard`, its relay has no link to the primary. CONTROL=1 has no twin."""
    sh("mount", "-t", "tmpfs", "none", "/dev/shm")
    primary, disk = Node("primary").init().primary(), Disk("disk")
    relay = Node("relay").follower(primary.addr)
    ship = Node("ship", disk.root).follower(primary.addr, "--source", relay.addr)
    assert ship.reaches(put(primary, "slot", "free"), 60)
    assert until(lambda: ship.status()["state"] == "in_step", 60)
    before = read(ship, "slot")
    ship.proc.send_signal(signal.SIGSTOP)
    with disk.frozen():
        sh("cp", "--sparse=always", disk.image, f"{TMP}/twin.img")
    sh("cp", "-a", "/dev/shm", f"{TMP}/memory")
    relay.kill()
    booked = put(primary, "slot", "booked")
    assert relay.start().reaches(booked, 60)

    def is_noted():
        rows = json.loads(primary.call("STATUS", "FLEET"))["fleet"]
        return any(row["name"] == "ship" and row["version"] == booked for row in rows)

    if not CONTROL:
        heard or primary.stop()
        twin = Node("ship", disk.root)
        mounts = f"mount -o loop {TMP}/twin.img {disk.root} && mount --bind {TMP}/memory /dev/shm"
        twin.program = ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "sh", BIN]
        assert twin.follower(primary.addr, "--source", relay.addr).reaches(booked, 60)
        assert read(twin, "slot") == [booked, before[1], [b"booked"]]
        least = version_and_epoch(twin, "slot")
        if heard:
            assert until(lambda: not twin.status()["unvouched"], 60)
            booked = put(primary, "other", "v")
            assert until(is_noted, 60)
        twin.kill()
    relay.kill()
    primary.stop()

    ship.proc.send_signal(signal.SIGCONT)
    assert read(ship, "slot", 60) == before
    assert CONTROL or refuses_to_go_below(ship, least, "slot")
    read(primary.start(), "slot", 60)
    relay.start()
    assert ship.reaches(put(primary, "other", "w"), 120)
    reported = until(lambda: read(ship, "slot")[1] != before[1], 60 if heard and not CONTROL else 5)
    finish(bool(reported) != CONTROL, f"resumed, it read {before}, and in touch {read(ship, 'slot')}")
