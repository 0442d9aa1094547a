"""Two followers with disks of 100 MB hold 60 MB, all of which changes while they are down. One serves its
version, and must report no_space before a quarter of the delta has come. The other has been given older data
than it showed, so it serves nothing, and must get in step without room for two versions.
CONTROL=1 changes only a tenth.
"""
from faults import CONTROL, Disk, own_mounts

own_mounts()
import random
import shutil

from rig import TMP, Client, Node, finish, until
from scale_rig import fill, ship
from thin_link import ThinLink

KEYS, MB = 120_000, 60
primary = Node("primary").init().primary()


def pair(i, turn):
    return b"k%08d" % i, random.Random(2 * i + turn).randbytes(MB * 1_000_000 // KEYS)


last = fill(primary, range(KEYS), lambda i: pair(i, 0))
link = ThinLink(primary)
serving = ship("serving", link.addr, root=Disk("one", 100).root)
loading = ship("loading", primary.addr, root=Disk("two", 100).root)
assert serving.reaches(last, 60) and loading.reaches(last, 60)
serving.stop(), loading.stop()
shutil.copytree(loading.dir, f"{TMP}/old")
assert loading.start().reaches(primary.call("COMMIT", "PUT", "later", "1"), 30)
loading.stop()
shutil.rmtree(loading.dir)
shutil.copytree(f"{TMP}/old", loading.dir)
changed = KEYS // 10 if CONTROL else KEYS
last = fill(primary, range(changed), lambda i: pair(i, 1))
primary.stop()
primary.start()

link.rate, link.carried = 4_000_000, 0
serving.start()
told = until(lambda: (status := serving.status())["state"] in ("no_space", "in_step") and status, 60)
carried = link.carried
caught_up = loading.start().reaches(last, 90)
if caught_up:
    client = Client(loading.port)
    for i in range(0, KEYS, 97):
        key, value = pair(i, i < changed)
        assert client("READ", key)[2] == [value], key
finish(
    caught_up and carried < MB * 1_000_000 / 4 and (CONTROL or told["state"] == "no_space"),
    f"after {carried / 1e6:.1f} MB one said '{told['state_reason']}';"
    f" the other is {loading.status()['state']}",
)
