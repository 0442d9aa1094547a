"""A pair's members run with the default state directory. The primary is lost, and `restore --force` on the
survivor is killed near its end. A start says that the restore "was interrupted ... run it again".

The same command must then finish, and not ask for a --state-dir that the member never had.
CONTROL=1 kills nothing.
"""
import os
import shutil
import subprocess

from command_rig import run
from faults import CONTROL
from pair_rig import Site
from rig import BIN, TMP, Node, finish

HOME = {"HOME": TMP, "PATH": os.environ["PATH"]}

lost, survivor = Node("m1").init(), Node("m2")
survivor.state = f"{TMP}/.local/state/tidemark"
site = Site(nodes=[lost, survivor])
site.commit(lost, 20)
lost.kill(), survivor.stop()
shutil.rmtree(lost.dir)

restore = ["restore", survivor.dir, "--force", "--patience", "1s"]
if not CONTROL:
    kill = ["-P", f"{survivor.dir}/leaving", "-e", "inject=unlink,unlinkat:signal=KILL"]
    assert subprocess.run(["strace", "-f", "-o", "/dev/null", *kill, BIN, *restore], env=HOME).returncode != 0
code, said = run(*restore, env=HOME)
if code != 0:
    finish(False, f"restore exits {code}: {said}")
survivor.start(), lost.start()
formed = site.whole(15)
if formed:
    site.is_held_by(site.primary())
finish(formed, f"restore exits 0, and the pair {'forms' if formed else 'does not form'}")
