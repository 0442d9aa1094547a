"""A group in which another program keeps one standby's disk full. The script needs mounts of its own."""
import atexit
import os
import subprocess

from group_rig import Pair
from rig import TMP, Node


class FullStandby(Pair):
    """Its last member's disk fills just before a commit of `missed_bytes`."""

    def __init__(self, size, missed_bytes):
        disk = f"{TMP}/disk{size}"
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", disk], check=True)
        atexit.register(subprocess.run, ["umount", "-l", disk])
        others = [Node(f"m{number}of{size}") for number in range(1, size)]
        others[0].init()
        super().__init__(nodes=[*others, Node(f"full{size}", disk)])
        primary = self.primary()
        assert isinstance(primary.call("COMMIT", "PUT", "cargo", "aboard"), int)
        puts = [word for n in range(100) for word in ("PUT", f"scan/{n}", os.urandom(missed_bytes // 100))]
        if not os.environ.get("CONTROL"):
            fill = f"cat /dev/zero >> {disk}/filler 2> /dev/null"
            subprocess.run(fill, shell=True)
            atexit.register(subprocess.Popen(f"while sleep 0.1; do {fill}; done", shell=True).kill)
        primary.call("COMMIT", *puts)

    def restart(self, *members):
        for member in members:
            member.kill()
        for member in members:
            member.start()

    def answers(self, kind, *request):
        """Whether a member that has room gives a reply of that kind."""
        return any(isinstance(member.call(*request, timeout=2), kind) for member in self.members[:-1])
