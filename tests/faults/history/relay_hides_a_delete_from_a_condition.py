"""A faulty relay gives a tree of one leaf an earlier birth, in the step that deletes its last key. The
follower is then promoted. IFUNWRITTEN from before that delete must not pass. CONTROL=1 sends the true birth.
"""
from faults import CONTROL, promote, put, read
from faulty_peer import STEP, faulty_relay, join_step, packed_body, split_step
from rig import Node, finish

BEGIN, OPEN_LAST, CLOSE_AGED, COPY_REST = 0, 2, 5, 8
armed = []


def change(frame):
    if frame[0] & 63 != STEP or not armed:
        return [frame]
    armed.pop()
    head, target, chunks = split_step(frame)
    ops, age = [BEGIN, OPEN_LAST, COPY_REST, CLOSE_AGED], 0 if CONTROL else target - 1
    return [join_step(head, [*chunks, packed_body(target, 1, ops, [0, age], [(0, b"", b"")])])]


primary = Node("primary").init().primary()
relay = faulty_relay(primary, change)
heir = Node("heir").follower(relay, "--source", relay)
for key in "a", "b", "slot":
    assert heir.reaches(seen := put(primary, key, "v"), 60)
armed.append(True)
assert heir.reaches(primary.call("COMMIT", "DEL", "slot"), 60) and not armed
primary.kill()
assert promote(heir)[0] == 0
read(heir.primary(), "a", 60)
reply = heir.call("COMMIT", "IFUNWRITTEN", "slot", seen, "PUT", "slot", "changed")
finish(str(reply).startswith("CONFLICT"), f"the condition got {reply}")
