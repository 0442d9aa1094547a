"""A ship's courier hands in a copy of another ship's ticket, and the operator runs `delta make` as the manual
shows it. Without that other ship's token, the file must give away none of its records; or the command must
refuse.
CONTROL=1 hands in the ship's own ticket.
"""
import os
from pathlib import Path

from command_rig import at, commit, do, nowhere, run
from ship_rig import follow, issue, set_slice
from faults import CONTROL, read
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
for name in ("aurora", "borealis"):
    set_slice(primary, name, f"{name}/")
    ship = follow(Node(name), primary.addr, token := issue(primary, name, name))
    assert ship.reaches(commit(primary, "PUT", f"{name}/cargo", 1), 30)
    ship.stop(), read(follow(ship, nowhere(), token), f"{name}/cargo", 20)
    do("delta", "ticket", at(ship), f"{TMP}/{name}.ticket")
secrets = [os.urandom(200) for _ in range(20)]
commit(
    primary,
    *[word for n, each in enumerate(secrets) for word in ("PUT", f"borealis/{n}", each)],
    "PUT",
    "aurora/1",
    1,
)
code, said = run(
    "delta", "make", at(primary), f"{TMP}/{'aurora' if CONTROL else 'borealis'}.ticket", f"{TMP}/delta"
)
carried = Path(TMP, "delta").read_bytes() if code == 0 else b""
found = sum(each in carried for each in secrets)
finish(
    not found, f"delta make exits {code}, and {found} of the other ship's 20 values can be read in the file"
)
