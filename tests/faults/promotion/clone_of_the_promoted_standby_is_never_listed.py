"""The fleet's disk image was made from the standby. The standby is promoted, and a depot is then set up from
that image, so it has the id that the primary had as a follower. It must be listed. CONTROL=1 leaves the state
directory out of the image.
"""
import json
import time

from faults import promote, put
from image_rig import take_image
from rig import Node, finish, until

old, standby, depot = Node("old").init().primary(), Node("standby"), Node("depot")
assert standby.follower(old.addr).reaches(put(old, "cargo", 0), 20)
time.sleep(2)
standby.stop()
boot = take_image(standby)
assert standby.start().reaches(put(old, "cargo", 1), 20)
old.kill()
code, said = promote(standby)
assert code == 0, said
boot(depot, standby.primary())
assert depot.reaches(put(standby, "cargo", 2), 20), depot.tail()


def rows():
    return [(row["name"], row["state"]) for row in json.loads(standby.call("STATUS", "FLEET"))["fleet"]]


finish(until(lambda: rows() == [("depot", "in_step")], 20), f"the primary lists {rows()}")
