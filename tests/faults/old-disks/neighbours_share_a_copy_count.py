"""A primary and a depot run as in containers: each has a disk of its own at the same path, and a state
directory of its own on one shared volume. The depot's state directory is put back from a copy, once. A plain
restart of the primary, whose files nobody has touched, must not fence it while a ship is at sea.

CONTROL=1 gives the two state directories different parents.
"""
import os
import time

from faults import CONTROL, copy_out, put, read, sh
from rig import BIN, TMP, Node, finish


class Container(Node):
    def __init__(self, name):
        super().__init__(name)
        self.volume, wrapper = f"{TMP}/{name}.volume", f"{TMP}/{name}.sh"
        self.dir, self.state = f"{TMP}/srv/db", f"{TMP}/state{name * CONTROL}/{name}"
        sh("mkdir", "-p", self.volume, self.state, f"{TMP}/srv")
        inside = f'mount --bind {self.volume} {TMP}/srv && exec "$0" "$@"'
        with open(wrapper, "w") as file:
            file.write(f"#!/bin/sh\nexec unshare -m sh -c '{inside}' {BIN} \"$@\"\n")
        os.chmod(wrapper, 0o755)
        self.program = [wrapper]


primary, depot = Container("primary"), Container("depot")
assert primary.tool("init")[0] == 0
sh("cp", f"{primary.volume}/db/join.token", TMP)
primary.primary()
depot.follower(primary.addr)
ship = Node("ship").follower(primary.addr)
version = put(primary, "cargo", "aboard")
assert depot.reaches(version, 20) and ship.reaches(version, 20)
time.sleep(3)
ship.stop()
depot.stop()
copy_out(depot.state)()
read(depot.start(), "cargo")

primary.stop()
reply = read(primary.start(), "cargo", 10)
finish(isinstance(reply, list), f"after a plain restart the primary answers {reply}")
