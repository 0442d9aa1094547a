"""Two jumps that know nothing of each other, of which a wrong clock makes the earlier the higher."""
import glob
import time

from faults import promote, put, read
from group_rig import command
from rig import BIN, TMP, Node

(FAKETIME,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
REST_IS_REAL = ["FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]


def stopped_at(microseconds):
    """The program, with its wall clock stopped at that Unix time."""
    seconds, rest = divmod(microseconds, 10**6)
    clock = time.strftime(f"FAKETIME=%F %T.{rest:06}", time.gmtime(seconds))
    return ["env", f"LD_PRELOAD={FAKETIME}", "TZ=UTC", clock, *REST_IS_REAL, BIN]


def rivals(meanwhile=lambda old: None, offset="+1h", restores=1):
    """The old primary is restored with every follower off. The heir is then promoted, and takes a commit."""
    old, heir, ship = Node("old").init().primary(), Node("heir"), Node("ship")
    heir.follower(old.addr), ship.follower(f"{old.addr},{heir.addr}")
    put(old, "k", "of the backup")
    assert command("backup", f"127.0.0.1:{old.port}", f"{TMP}/backup")[0] == 0
    kept = put(old, "k", "after the backup")
    assert heir.reaches(kept, 30) and ship.reaches(kept, 30)
    heir.stop(), ship.stop(), old.kill()
    old.program = ["env", f"LD_PRELOAD={FAKETIME}", f"FAKETIME={offset}", *REST_IS_REAL, BIN]
    for _ in range(restores):
        assert old.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
    old.program = []
    meanwhile(old)
    old.kill()
    assert promote(heir)[0] == 0
    read(heir.primary(), "k", 30)
    assert ship.start().reaches(put(heir, "k", "of the heir"), 60)
    return old, heir, ship
