"""Commits fill a file system that has a limit but reports no size, as some network mounts do. A delete of
everything should then be taken. CONTROL=1 lets it report its size.
"""
from faults import CONTROL, own_mounts, sh

own_mounts()
import itertools
import os
from pathlib import Path

from rig import BIN, TMP, Node, finish, until

Path(f"{TMP}/no_size.c").write_text(
    "#include <sys/statvfs.h>\n"
    "int statvfs(const char* path, struct statvfs* figures) { *figures = (struct statvfs){0}; return 0; }\n"
)
sh("cc", "-shared", "-fPIC", f"{TMP}/no_size.c", "-o", f"{TMP}/no_size.so")
os.mkdir(root := f"{TMP}/disk")
sh("mount", "-t", "tmpfs", "-o", "size=60m", "none", root)
p = Node("p", root).init()
p.program = [] if CONTROL else ["env", f"LD_PRELOAD={TMP}/no_size.so", BIN]
p.primary()
keys = map("k{:05}".format, itertools.count())
for size in (1 << 20, 20_000):
    while isinstance(reply := p.call("COMMIT", "PUT", next(keys), os.urandom(size)), int):
        pass
    assert reply.startswith("NOSPACE"), reply
taken = until(lambda: isinstance(p.call("COMMIT", "DELRANGE", "k", "l"), int), 5)
finish(taken, f"the delete was taken: {taken}; status says: {p.status()['state_reason']}")
