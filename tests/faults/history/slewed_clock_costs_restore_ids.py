"""Time daemons speed up the primary's clocks and slow the ships', at chrony's default top rate of 8.33%.
Nothing is paused, restored or resumed, so no ship may take a new restore id, even if it is paced or away.
CONTROL=1 leaves the clocks alone.
"""
import os
import time
from pathlib import Path

from faults import CONTROL, Link, put, read, sh
from rig import BIN, TMP, Node, finish, until

AWAY = 25  # seconds, in which the clocks part by over 4

# Stands in for chrony, whose slew moves CLOCK_BOOTTIME too. CLOCK_MONOTONIC only times the program's sleeps.
SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  char since[32] = "";
  struct timespec boot;
  if ((clock != CLOCK_BOOTTIME && clock != CLOCK_REALTIME) || readlink(SINCE, since, sizeof since - 1) <= 0)
    return syscall(SYS_clock_gettime, clock, time);
  syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &boot);
  *time = boot;
  if (clock == CLOCK_REALTIME) syscall(SYS_clock_gettime, clock, time);
  long long slew = SIGN * (boot.tv_sec * 1000000000LL + boot.tv_nsec - atoll(since)) / 12;
  long long ns = time->tv_sec * 1000000000LL + time->tv_nsec + slew;
  time->tv_sec = ns / 1000000000, time->tv_nsec = ns % 1000000000;
  return 0;
}
"""
Path(f"{TMP}/slew.c").write_text(SHIM)
for speed, sign in (("fast", 1), ("slow", -1)):
    settings = f'-DSINCE="{TMP}/since"', f"-DSIGN={sign}"
    sh("cc", "-shared", "-fPIC", *settings, f"{TMP}/slew.c", "-o", f"{TMP}/{speed}.so")


def slewed(node, speed):
    node.program = ["env", f"LD_PRELOAD={TMP}/{speed}.so", BIN]
    return node


primary = slewed(Node("primary").init(), "fast").primary()
relay = Node("relay").follower(primary.addr)
link = Link(primary)
ships = [
    slewed(Node(name), "slow").follower(source.addr, "--source", source.addr, *args)
    for name, source, *args in [
        ("live", primary),
        ("live-below-relay", relay),
        ("away", link),
        ("paced", primary, "--pace", "20s"),
        ("paced-below-relay", relay, "--pace", "20s"),
    ]
]
assert all(until(lambda: ship.status()["state"] == "in_step", 60) for ship in ships)
time.sleep(2)
before = {ship.name: read(ship, "k")[1] for ship in ships}

link.cut = True
if not CONTROL:
    os.symlink(str(time.clock_gettime_ns(time.CLOCK_BOOTTIME)), f"{TMP}/since")
time.sleep(AWAY)
link.cut = False
last = put(primary, "k", "later")
assert all(ship.reaches(last, 60) for ship in ships)
time.sleep(2)
changed = [ship.name for ship in ships if read(ship, "k")[1] != before[ship.name]]
finish(not changed, f"ships with a new restore id: {changed}")
