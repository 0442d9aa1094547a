"""The fleet's disk image was made from the standby, which is promoted later. A depot is then set up from that
image, and runs in step. Later the primary is lost while only that depot has its last commit, which `promote`
must fetch. CONTROL=1 leaves the state directory out of the image.
"""
import time

from faults import Link, promote, put, read
from image_rig import take_image
from rig import Node, finish

old, standby, heir, depot = Node("old").init().primary(), Node("standby"), Node("heir"), Node("depot")
link = Link(standby)
standby.follower(old.addr)
heir.follower(f"{old.addr},{link.addr}")
assert standby.reaches(version := put(old, "cargo", 0), 20) and heir.reaches(version, 20)
time.sleep(2)
standby.stop()
boot = take_image(standby)
standby.start()
time.sleep(3)
old.stop()
code, text = promote(standby)
assert code == 0, text
standby.primary()

boot(depot, standby)
assert depot.reaches(version := put(standby, "cargo", 1), 20) and heir.reaches(version, 20)
time.sleep(15)

link.cut = True
assert depot.reaches(version := put(standby, "cargo", "last"), 20)
standby.kill()
time.sleep(0.2)
code, text = promote(heir)
assert code == 0, text
heir.primary()
finish(read(heir, "cargo")[2] == [b"last"], f"of the depot's commit: {heir.call('WAITVERSION', version, 0)}")
