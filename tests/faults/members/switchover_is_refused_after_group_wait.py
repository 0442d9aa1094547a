"""The three commands of docs/pair.md, "Bring a member back", as written. A pair's primary is killed, the
other takes over and is busy for 30 s. Then the first starts, and `group wait` and `switchover --to` it
follow. Both must succeed, however long either takes.
CONTROL=1 waits in between until the member shows the last commit.
"""
import time

from backlog import fill, write_scattered_keys
from faults import CONTROL, put
from group_rig import Pair, command, takeover
from rig import finish, until

pair = Pair()
first, (second,) = pair.primary(), pair.standbys()
fill(first)
assert second.reaches(put(first, "loaded", "yes"), 60)
first.kill()
assert until(lambda: takeover(second)[0] == 0, 30, 0.5)
write_scattered_keys(second, 30)
last = put(second, "last", "commit")

first.start()
address, began = f"127.0.0.1:{first.port}", time.time()
code, said = command("group", "wait", address, timeout=300)
assert code == 0, said
waited, status = time.time() - began, first.status()
if CONTROL:
    assert first.reaches(last, 200)
began = time.time()
code, said = command("switchover", address, "--to", first.name, timeout=300)
finish(
    code == 0 and pair.primary() is first,
    f"group wait passed after {waited:.1f} s,"
    f" with the member {status['state']} and {last - status['version']}"
    f" commits behind; switchover exited {code} after {time.time() - began:.1f} s: {said}",
)
