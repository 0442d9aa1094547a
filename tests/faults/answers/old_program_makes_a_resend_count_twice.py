"""A primary of this release takes `COMMIT ID ... ADD`, and is killed. Release 0.5.0 is started on its
directory by mistake, takes no commit, and is stopped. Back on this release, the client resends its commit,
and does what the answer says.

0.5.0 may refuse the directory or not, but the resend must get the first answer or UNKNOWN, and the counter
must have counted once.
CONTROL=1 starts this release in its place.
"""
from faults import CONTROL, put, read
from previous import PREVIOUS
from rig import Node, finish

primary = Node("primary").init().primary()
since = put(primary, "boxes", "0")
first = primary.call("COMMIT", "ID", "load-1", "SINCE", since, "ADD", "boxes", 5)
assert isinstance(first, int), first
primary.kill()

primary.program = [] if CONTROL else [PREVIOUS]
print("in between:", primary.start().status().get("state"), primary.tail(1))
primary.stop()
primary.program = []
read(primary.start(), "boxes")

again = primary.call("COMMIT", "ID", "load-1", "SINCE", since, "ADD", "boxes", 5)
if str(again).startswith("IDREUSED"):
    primary.call("COMMIT", "ID", "load-2", "SINCE", since, "ADD", "boxes", 5)
count = int(read(primary, "boxes")[2][0])
finish(
    count == 5 and (again == first or str(again).startswith("UNKNOWN")),
    f"the counter is {count}; the commit got {first}, and its resend {again}",
)
