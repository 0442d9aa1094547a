"""A killed primary's log loses its last block, with acknowledged commits in it. The witness names them.

`verify` is given the state directory, and must not exit 0 with "is sound" for a directory that `compact`
refuses as damaged, and whose primary then answers FENCED. CONTROL=1 zeroes an earlier block.
"""
import glob

from faults import CONTROL, read
from pair_rig import Ledger
from rig import Node, finish

primary = Node("primary").init().primary()
last = Ledger().commit(primary, 200, 100)
primary.kill()
with open(max(glob.glob(f"{primary.dir}/log.*")), "r+b") as log:
    end = len(log.read().rstrip(b"\0")) - 1
    log.seek(4096 if CONTROL else end // 4096 * 4096)
    log.write(bytes(4096))

code, said = primary.tool("verify")
answer = read(primary.start(), "cargo/00199", 4)
assert not isinstance(answer, list), answer
finish(
    code == 3 and ("once had" not in said or f"once had {last}:" in said),
    f"version {last} was acknowledged, and verify exits {code}: {said.splitlines()[-1]}; {answer}",
)
