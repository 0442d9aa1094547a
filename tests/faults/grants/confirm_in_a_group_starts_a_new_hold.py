"""A copy of a database is restored, and founds a group of three. One `TOKEN CONFIRM` that answers OK must end
the hold on its tokens. It is a race, so twelve groups try. CONTROL=1 leaves the restore out.
"""
import os
import shutil
import time

from rig import TMP, Grants, Node, finish, until

Grants.to_repeat = True  # or the rig would confirm too
held = 0
for trial in range(12):
    members = [Node(f"m{trial}-{number}") for number in range(3)]
    first = members[0]
    if os.environ.get("CONTROL"):
        first.init()
    else:
        shutil.copytree(Node(f"original{trial}").init().dir, first.dir)
        assert first.tool("restore")[0] == 0
    group = ["--group=north", "--members", ",".join(each.addr for each in members)]
    for member in members:
        member.primary(*group, "--key-file", f"{TMP}/primary.key", "--cache-mb=32")
    assert until(lambda: [row["counts"] for row in first.status().get("members", [])] == [True] * 3, 60)
    assert until(lambda: first.call("TOKEN", "CONFIRM") == b"OK", 60)
    time.sleep(0.3)
    held += bool(first.status()["tokens_held"])
    for member in members:
        member.kill()
finish(held == 0, f"{held} of 12 groups fed nobody after a confirmation")
