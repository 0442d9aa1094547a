"""When a page of one large value rots, `give-up` deletes the sound keys of the whole leaf beside it.

A primary with no follower holds 2,000 small records and one of 50 kB. 200 bytes of the large value are
overwritten in the data file. Only that key answers CORRUPT. Status says that a range of keys answers CORRUPT
and that `give-up` deletes just those. After `give-up`, every key that could be read before it must still be
there.
CONTROL=1 damages the leaf itself, whose keys then really cannot be read.
"""
import os
import subprocess

from rig import BIN, Client, Node, finish, until

CONTROL = os.environ.get("CONTROL")
primary = Node("primary").init().primary("--scrub-rate", "100MB")
client, keys = Client(primary.port), [f"cargo/{n:05}" for n in range(2000)]
values = {key: os.urandom(200 if CONTROL else 20) for key in keys}
for key in keys:
    client("COMMIT", "PUT", key, values[key])
scan = os.urandom(50_000)
client("COMMIT", "PUT", "cargo/01000/scan", scan)
primary.stop()
with open(f"{primary.dir}/data", "r+b") as data:
    data.seek(data.read().rindex(values["cargo/01000"][50:100] if CONTROL else scan[20_000:20_100]))
    data.write(bytes(200))
primary.start()


def readable():
    client = Client(primary.port)
    return {
        key for key in keys if isinstance(reply := client("READ", key), list) and reply[2][0] == values[key]
    }


print("the large value:", primary.call("READ", "cargo/01000/scan"))
pages = until(lambda: primary.call("DAMAGE"), 20)
print(primary.status()["state_reason"])
before = readable()
subprocess.run([BIN, "give-up", f"127.0.0.1:{primary.port}", *[page[0] for page in pages]], check=True)
lost = before - readable()
finish(
    not lost,
    f"{len(before)} of 2000 small records could be read before give-up, and it deleted {len(lost)} of those",
)
