"""Two promotions in a row go unheard by a ship, which is promoted last. All clocks are right, so its commit
must be later than theirs, and it must call them abandoned. CONTROL=1 leaves out the second promotion.
"""
from faults import CONTROL, promote, put, read
from rig import Node, finish

first = Node("first").init().primary()
ship, second = Node("ship").follower(first.addr), Node("second").follower(first.addr)
kept = put(first, "k", "kept")
assert ship.reaches(kept, 60) and second.reaches(kept, 60)
ship.stop(), first.stop()
assert promote(second)[0] == 0
read(second.primary(), "k", 60)
third = Node("third").follower(second.addr)
lost = [put(second, "k", "second")]
assert third.reaches(lost[0], 60)
third.stop(), second.stop()
if not CONTROL:
    assert promote(third)[0] == 0
    read(third.primary(), "k", 60)
    lost.append(put(third, "k", "third"))
    third.stop()
assert promote(ship)[0] == 0
read(ship.primary(), "k", 60)
made = put(ship, "k", "ship")
fates = [str(ship.call("WAITVERSION", version, 0)) for version in lost]
finish(
    made > max(lost) and all(fate.startswith("ABANDONED") for fate in fates),
    f"{lost} were lost; the ship made {made}, and says {fates}",
)
