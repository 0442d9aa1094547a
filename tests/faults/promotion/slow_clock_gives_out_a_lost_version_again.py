"""A primary is restored while its heir is away, acknowledges a commit, and is lost. The heir is promoted with
a clock from just before that commit. It must not give its version to another commit, or say that it has
it. A ship that has the commit must not change history under its restore id. CONTROL=1 leaves the clock right.
"""
# Known issue: version-given-twice
from faults import CONTROL, promote, put, read, refuses_to_go_below, version_and_epoch
from rig import Client, Node, finish, until
from rival_rig import stopped_at

# The heir's clock stops this many microseconds short, so that as many commits reach the lost version.
SHORT = 1000

old = Node("old").init().primary()
heir, ship = Node("heir").follower(old.addr), Node("ship").follower(old.addr)
kept = put(old, "k", "kept")
assert heir.reaches(kept, 20) and ship.reaches(kept, 20)
heir.stop(), old.stop()
code, output = old.tool("restore", "--patience", "3s")
assert code == 0, output
read(old.start(), "k", 20)
lost = put(old, "k", "lost")
assert ship.reaches(lost, 30)
before, least = read(ship, "k"), version_and_epoch(ship, "k")
ship.stop(), old.kill()

heir.program = [] if CONTROL else stopped_at(lost - 2 * SHORT)
code, output = promote(heir)
assert code == 0, output
heir.program = [] if CONTROL else stopped_at(lost - SHORT)
read(heir.primary(), "k", 20)
client = Client(heir.port)
for _ in range(3 * SHORT):
    client.send("COMMIT", "PUT", "other", "v")
made = [client.reply() for _ in range(3 * SHORT)]
assert made[-1] > lost, made[-1]
fate = heir.call("WAITVERSION", lost, 0)
assert refuses_to_go_below(heir, least, "k")

ship.follower(heir.addr)
assert until(lambda: heir.status()["state"] == "fenced" or ship.reaches(made[-1], 0), 30)
after = read(ship, "k")
assert after == before or after[1] != before[1], (before, after)
finish(
    lost not in made and str(fate).startswith("ABANDONED"),
    f"{lost} was lost; the heir made {made[0]} to {made[-1]}, and says of it {fate}; "
    f"the ship read {before}, then {after}",
)
