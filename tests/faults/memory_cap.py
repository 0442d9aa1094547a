"""A node's control group, of version 1. Its cap includes the system's cache and the kernel's memory."""
import atexit
import os
import re
from pathlib import Path

import rig

OWN = Path("/sys/fs/cgroup/memory" + re.search(r":memory:(.*)", Path("/proc/self/cgroup").read_text())[1])


class MemoryCap:
    """Make it before the node starts."""

    def __init__(self, node, mb):
        self.node, self.mb, self.peak_mb = node, mb, 0
        self.group = OWN / f"{os.path.basename(rig.TMP)}-{node.name}"
        self.group.mkdir()
        atexit.register(lambda: (node.kill(), self.group.rmdir()))
        (self.group / "memory.limit_in_bytes").write_text(f"{mb}M")
        (self.group / "memory.swappiness").write_text("0")
        node.program = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', f"{self.group}/cgroup.procs", rig.BIN]

    def field(self, file, name):
        return int(re.search(rf"^{name} (\d+)", (self.group / file).read_text(), re.MULTILINE)[1])

    def sample(self):
        """The node's own memory, which the kernel cannot take back."""
        now = self.field("memory.stat", "rss") >> 20
        self.peak_mb = max(self.peak_mb, now)
        return now

    def kills(self):
        return self.field("memory.oom_control", "oom_kill")
