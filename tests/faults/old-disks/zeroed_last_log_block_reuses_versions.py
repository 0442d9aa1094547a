"""After a power loss and a zeroed last block of the log, the primary gives acknowledged versions to other
commits.

Small commits are made one by one until the log's last 4 KiB block is nearly full. The power fails, and that
block then reads as zeros. The primary may go on without those commits, but must skip their versions.
CONTROL=1 fills the block with noise. With FOLLOWER=1 the block begins with a record, and a running follower
has every commit: the primary must mend itself. Needs root, for the mount.
"""
import os
import time

from faults import CONTROL, Disk, own_mounts

own_mounts()
import glob
import random

from rig import Client, Err, Node, finish, until

followed = os.environ.get("FOLLOWER")
for attempt in range(1, 7):
    disk = Disk(f"disk{attempt}")
    p = Node(f"p{attempt}", disk.root).init().primary()
    f = followed and Node(f"f{attempt}").follower(p.addr)
    c = Client(p.port)
    c("COMMIT", "PUT", "first", "x" * 5000)
    path = max(glob.glob(f"{p.dir}/log.*"))

    def end():
        return (len(open(path, "rb").read().rstrip(b"\0")) + 7) // 8 * 8

    while end() < 8192 - 200 or (followed and end() % 4096):
        c("COMMIT", "PUT", "fill", "x" * random.randrange(100))
    block = (end() + 4095) // 4096 * 4096
    assert not f or f.reaches(c("VERSION")[0], 20)
    time.sleep(1.2)
    made = {}
    while end() < block + 3900:
        made[c("COMMIT", "PUT", f"k{len(made)}", "v")] = f"k{len(made)}"
    assert not f or f.reaches(max(made), 20)
    disk.power_loss(p)
    with open(path, "r+b") as log:
        log.seek(block)
        log.write(os.urandom(4096) if CONTROL else bytes(4096))
    p.start()
    if f:
        time.sleep(5)
        reply = p.call("READ", made[max(made)])
        print(reply)
        if isinstance(reply, Err) or reply[2] != [b"v"]:
            finish(
                False,
                (
                    f"the primary is {p.status()['state']}, though its follower ran throughout with all"
                    f" {max(made)} versions"
                ),
            )
        f.kill()
    else:
        until(lambda: isinstance(p.call("VERSION"), list), 4)
        new = p.call("COMMIT", "PUT", "other", "x")
        print(f"acknowledged {min(made)} to {max(made)}; the next commit gets {str(new)[:100]}")
        if new in made:
            print(p.tail(4))
            finish(
                False,
                (
                    f"version {new} was given twice; WAITVERSION {new} answers"
                    f" {p.call('WAITVERSION', new, 100)}, and its first commit's key reads"
                    f" {p.call('READ', made[new])[2]}"
                ),
            )
    p.kill()
finish(True, "mended 6 times" if followed else "no version was given twice in 6 attempts")
