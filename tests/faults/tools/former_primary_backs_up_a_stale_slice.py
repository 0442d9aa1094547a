"""A pair's primary signs a slice, and hands over. It goes on as a standby in step. `backup --slice` there
must write a version no older than the one that this node has served, or fail.
CONTROL=1 asks the new primary.
"""
from command_rig import at, commit, do, nowhere, run
from ship_rig import follow, issue, set_slice
from faults import CONTROL, read
from group_rig import Pair
from rig import TMP, Node, finish, until

pair = Pair()
first, second = pair.members
commit(first, "PUT", "a/cargo", "old")
set_slice(first, "aurora", "a/")
token = issue(first, "aurora", "aurora")
do("backup", at(first), f"{TMP}/earlier", "--slice", "aurora")
assert until(lambda: run("switchover", at(first), "--to", second.name)[0] == 0, 20, 0.5)
version = commit(second, "PUT", "a/cargo", "new")
assert first.reaches(version, 30)
code, said = run("backup", at(second if CONTROL else first), f"{TMP}/backup", "--slice", "aurora")
if code != 0:
    finish(True, f"refused: {said}")
ship = Node("ship")
assert ship.tool("restore", "--from", f"{TMP}/backup")[0] == 0
reply = read(follow(ship, nowhere(), token), "a/cargo", 20)
finish(
    reply[2] == [b"new"],
    f"the node served version {version}; its backup has version {reply[0]}, with {reply[2]}",
)
