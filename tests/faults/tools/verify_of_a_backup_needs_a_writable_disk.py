"""`verify` "writes nothing", and rebuilds a backup's pages "in memory". It is given a sound backup on a
machine whose temporary directory is read-only, as in a rescue system or a container.

It must exit 0. CONTROL=1 leaves that directory writable.
"""
import os
import subprocess

from faults import CONTROL, put
from pair_rig import back_up
from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
put(primary, "box/1", "BOOKED")
backup, scratch = back_up(primary), f"{TMP}/scratch"
os.mkdir(scratch)
script = 'mount -t tmpfs -o "$1" tmpfs "$2" && TMPDIR="$2" exec "$3" verify "$4"'
words = ["unshare", "-m", "sh", "-c", script, "sh", "rw" if CONTROL else "ro", scratch, BIN, backup]
done = subprocess.run(words, capture_output=True, text=True)
finish(done.returncode == 0, f"verify exits {done.returncode}: {(done.stdout + done.stderr).strip()}")
