"""A ship shows a booking from a relay that is cut off and then lost, so no report reaches the primary. It is
resumed from an earlier image, with its memory and its clocks. Once it has a link, it must take a new restore
id. A stopped process stands for the image, and a twin for the life that it forgets.
CONTROL=1 only stops the process, with its clocks running, and it must keep its id.
"""
from faults import own_mounts

own_mounts()
import os
import signal
import time
from pathlib import Path

from faults import CONTROL, Disk, Link, put, read, sh
from rig import BIN, TMP, Node, finish, until

# libfaketime would keep the program's timers from firing. CLOCK_MONOTONIC only times its sleeps.
SHIM = r"""
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  char lost[32] = "0";
  long seconds = 0;
  int result = syscall(SYS_clock_gettime, clock, time);
  if ((clock == CLOCK_BOOTTIME || clock == CLOCK_REALTIME) && readlink(LOST, lost, sizeof lost - 1) > 0)
    sscanf(lost, "%ld", &seconds);
  time->tv_sec -= seconds;
  return result;
}
"""
Path(f"{TMP}/clocks.c").write_text(SHIM)
sh("cc", "-shared", "-fPIC", f'-DLOST="{TMP}/lost"', f"{TMP}/clocks.c", "-o", f"{TMP}/clocks.so")

sh("mount", "-t", "tmpfs", "none", "/dev/shm")
primary, disk = Node("primary").init().primary(), Disk("disk")
link = Link(primary)
relay, ship = Node("relay").follower(link.addr, "--source", link.addr), Node("ship", disk.root)
ship.program = ["env", f"LD_PRELOAD={TMP}/clocks.so", BIN]
ship.follower(link.addr, "--source", relay.addr)
assert ship.reaches(put(primary, "slot", "free"), 60)
assert until(lambda: ship.status()["state"] == "in_step", 60)
before = read(ship, "slot")

ship.proc.send_signal(signal.SIGSTOP)
imaged = time.monotonic()
with disk.frozen():
    sh("cp", "--sparse=always", disk.image, f"{TMP}/twin.img")
sh("cp", "-a", "/dev/shm", f"{TMP}/memory")
relay.kill()
booked = put(primary, "slot", "booked")
assert relay.start().reaches(booked, 60)
link.cut = True
if not CONTROL:
    twin = Node("ship", disk.root)
    mounts = f"mount -o loop {TMP}/twin.img {disk.root} && mount --bind {TMP}/memory /dev/shm"
    twin.program = ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "sh", BIN]
    assert twin.follower(link.addr, "--source", relay.addr).reaches(booked, 60)
    assert read(twin, "slot") == [booked, before[1], [b"booked"]]
    twin.kill()
relay.kill()
time.sleep(8)

if not CONTROL:
    os.symlink(str(int(time.monotonic() - imaged)), f"{TMP}/lost")
ship.proc.send_signal(signal.SIGCONT)
assert read(ship, "slot", 60) == before
link.cut = False
relay.start()
assert ship.reaches(booked, 60)
reported = until(lambda: read(ship, "slot")[1] != before[1], 5 if CONTROL else 30)
finish(bool(reported) != CONTROL, f"resumed, it read {before}, and in touch {read(ship, 'slot')}")
