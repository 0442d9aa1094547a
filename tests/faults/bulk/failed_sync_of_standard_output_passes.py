"""`backup -` and `export -` write to a file, whose sync fails with EROFS, as after a disk's failure on ext4.
They must not exit with 0. CONTROL=1 gives them a pipe, for which that error means nothing. Needs strace.
"""
import subprocess

from faults import CONTROL, put
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
put(primary, "k", "v")
failing = ["strace", "-f", "-o", "/dev/null", "-e", "inject=fdatasync:error=EROFS", BIN]
codes = []
for command in "backup", "export":
    with open(f"{TMP}/{command}", "wb") as file:
        words = [*failing, command, f"127.0.0.1:{primary.port}", "-"]
        codes.append(subprocess.run(words, stdout=subprocess.PIPE if CONTROL else file).returncode)
finish(all((code == 0) == bool(CONTROL) for code in codes), f"they exit with {codes}")
