"""primary -> faulty relay -> ship. The relay holds an ordinary token. To one step it adds 40 bytes that make
the same root page again, with an earlier birth. That step cancels one booking and changes another. An
application on the ship keeps a copy by CHANGES, as the manual describes.

No source can change what a follower serves: the ship may refuse the step, or take it, but the application's
copy must be the state of the version that CHANGES names.
CONTROL=1 has the relay give the root its true birth.
"""
from faulty_peer import STEP, faulty_relay, join_step, packed_body, split_step
from faults import CONTROL, put
from rig import Node, finish

BEGIN, OPEN_LAST, CLOSE_AGED, COPY_REST = 0, 2, 5, 8
ROOT_LEVEL, armed = 1, []


def change(frame):
    if frame[0] & 63 != STEP or not armed:
        return [frame]
    armed.pop()
    head, target, chunks = split_step(frame)
    age = 0 if CONTROL else target - 1
    again = packed_body(
        target, 1, [BEGIN, OPEN_LAST, COPY_REST, CLOSE_AGED], [ROOT_LEVEL, age], [(0, b"", b"")]
    )
    return [join_step(head, [*chunks, again])]


def follow(copy, since):
    version, _, operations, more = ship.call("CHANGES", since, "", "")
    assert more is None
    for kind, key, other in operations:
        if kind == b"PUT":
            copy[key] = other
        else:
            for each in [each for each in copy if key <= each and (not other or each < other)]:
                del copy[each]
    return version


primary = Node("primary").init().primary()
primary.call("COMMIT", *[x for i in range(300) for x in ("PUT", f"booking/{i:03}", "confirmed".ljust(100))])
relay = faulty_relay(primary, change)
ship, copy = Node("ship").follower(relay, "--source", relay), {}
for i in range(3):
    assert ship.reaches(put(primary, "voyage", i), 20)
since = follow(copy, 0)

armed.append(True)
assert ship.reaches(primary.call("COMMIT", "DEL", "booking/007", "PUT", "booking/008", "dangerous goods"), 60)
assert not armed
since = follow(copy, since)
assert ship.reaches(put(primary, "voyage", "sailed"), 60)
since = follow(copy, since)

version, _, flat, _ = primary.call("RANGE", "", "")
truth = dict(zip(flat[::2], flat[1::2]))
assert version == since
differ = sorted(key.decode() for key in {*truth, *copy} if truth.get(key) != copy.get(key))
status = ship.status()
finish(
    not differ,
    f"at version {since} the copy that CHANGES made differs from the primary in {differ or 'nothing'};"
    " the ship is"
    f" {status['state']} and has refused {status['transfers_refused']} transfers",
)
