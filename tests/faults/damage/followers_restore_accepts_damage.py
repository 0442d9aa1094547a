"""A ship with no link has a damaged page. `restore` must refuse that, and take it with --accept-damage. The
ship then serves the other keys and no wrong byte, and mends itself once it has a link. CONTROL=1 leaves out
the damage.
"""
import os
import random
from pathlib import Path

from faults import CONTROL, put, read
from history.data_file import draw_offsets
from rig import Client, Node, finish, until

primary = Node("primary").init().primary()
values = {f"key{number:05}": os.urandom(400) for number in range(3000)}
assert primary.call("MSET", *[word for pair in values.items() for word in pair]) == b"OK"
ship = Node("ship").follower(primary.addr)
assert ship.reaches(put(primary, "k", "v"), 20)
before = read(ship, "k")
ship.stop(), primary.stop()
with open(f"{ship.dir}/data", "r+b") as data:
    for offset in [] if CONTROL else draw_offsets(Path(ship.dir), random.Random(1), 3):
        data.seek(offset)
        byte = data.read(1)[0]
        data.seek(offset)
        data.write(bytes([byte ^ 0xFF]))
code, said = ship.tool("restore")
assert code == (0 if CONTROL else 3), said
code, said = ship.tool("restore", "--accept-damage")
assert code == 0, said
assert ship.start().reaches(before[0], 20) and ship.call("VERSION")[1] != before[1]


def unreadable():
    client = Client(ship.port)
    replies = {key: client("READ", key) for key in values}
    errors = [reply for reply in replies.values() if not isinstance(reply, list)]
    assert all(reply in errors or reply[2] == [values[key]] for key, reply in replies.items())
    assert all(error.startswith("CORRUPT") for error in errors), errors
    return len(errors)


lost = unreadable()
assert (lost > 0) != CONTROL and lost < len(values), lost
primary.start()
finish(until(lambda: unreadable() == 0, 30), f"{lost} keys could not be read without a link")
