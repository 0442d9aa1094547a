"""A database is promoted twice, and a ship goes to sea between the two. A node that has had both then loses
its data, though not its state directory, and is restored as the primary from a backup that is older than
both. The ship returns. It must give up its commits and follow, and the primary must go on.

The node was the primary, or a follower that was killed, or its data is an old copy. CONTROL=1 keeps the data.
"""
import os
import shutil
import time

from command_rig import at, commit, do, value
from faults import CONTROL, promote
from rig import TMP, Node, finish, until


def goes_on(story):
    hq, second, third, depot, ship = (
        Node(f"{story}-{name}") for name in ("hq", "second", "third", "depot", "ship")
    )
    hq.init().primary()
    for node in second, third, depot, ship:
        node.follower(",".join(each.addr for each in (hq, second, third, depot) if each is not node))
    version = commit(hq, "PUT", "k", "backed up")
    assert all(node.reaches(version, 60) for node in (second, third, depot, ship))
    do("backup", at(hq), backup := f"{TMP}/{story}.backup")
    third.stop()
    shutil.copytree(third.dir, old_copy := f"{TMP}/{story}.old")
    third.start()

    hq.kill()
    assert promote(second)[0] == 0
    version = commit(second.primary(), "PUT", "k", "after the first promotion")
    assert all(node.reaches(version, 60) for node in (third, depot, ship))
    ship.stop()  # it goes to sea
    second.kill()
    assert promote(third)[0] == 0
    assert depot.reaches(commit(third.primary(), "PUT", "k", "after the second"), 60)
    time.sleep(3)
    third.kill(), depot.kill()

    last = depot if story == "follower" else third
    if not CONTROL:
        shutil.rmtree(last.dir)
        shutil.copytree(old_copy, last.dir) if story == "copy" else os.mkdir(last.dir)
    shutil.copy(f"{hq.dir}/primary.key", last.dir)
    source = [] if story == "copy" else ["--from", backup]
    do("restore", last.dir, "--state-dir", last.state, "--force", "--patience", "2s", *source)
    commit(last.primary(), "PUT", "k", "after the restore")
    assert until(lambda: last.call("TOKEN", "CONFIRM") == b"OK", 10)
    ship.start()
    until(lambda: value(ship, "k") == b"after the restore" or last.status().get("state") == "fenced", 40)
    right = value(ship, "k") == b"after the restore" and isinstance(last.call("COMMIT", "PUT", "k2", 1), int)
    ship.stop(), last.stop()
    return right


got = {story: goes_on(story) for story in ("primary", "follower", "copy")}
finish(all(got.values()), f"whether the ship follows and the primary goes on: {got}")
