"""A primary takes 200 commits, of which a depot gets the first 100, and is killed. One sector of its log,
among those 100, is bad: the primary would mend that from the depot and keep all 200. The operator first moves
primary.key out and tries `promote`, which is refused ('Nothing was promoted'), as the depot is down. He puts
the key back and starts both. All 200 must be there. CONTROL=1 leaves the `promote` out. SOUND=1 leaves the
sector alone.
"""
import glob
import os
import time

from rig import TMP, Client, Node, finish

primary = Node("primary").init().primary()
depot = Node("depot").follower(primary.addr)
client = Client(primary.port)
for i in range(200):
    last = client("COMMIT", "PUT", f"key-{i:03}", "v" * 500)
    if i == 99:
        assert depot.reaches(last, 20)
        time.sleep(2), depot.stop()
time.sleep(1), primary.kill()
if not os.environ.get("SOUND"):
    with open(max(glob.glob(f"{primary.dir}/log.*")), "r+b") as log:
        log.seek(log.read().index(b"key-050") // 512 * 512)
        log.write(os.urandom(512))


def on_disk():
    return any(b"key-199" in open(name, "rb").read() for name in glob.glob(f"{primary.dir}/log.*"))


assert on_disk()
if not os.environ.get("CONTROL"):
    os.rename(f"{primary.dir}/primary.key", f"{TMP}/moved.key")
    code, said = primary.tool("promote", "--force", "--key-file", f"{TMP}/moved.key", "--patience", "3s")
    print(
        f"promote: exit {code}: {said}\nthe last commit is {'still' if on_disk() else 'no longer'} in the log"
    )
    assert code != 0
    os.rename(f"{TMP}/moved.key", f"{primary.dir}/primary.key")
depot.start(), primary.start()
if primary.reaches(last, 15):
    finish(len(primary.call("RANGE", "key-", "kez")[2]) == 400, "it serves all 200")
reason = primary.status()["state_reason"]
primary.stop()
print("restore --force:", primary.tool("restore", "--force"))
depot.stop(), primary.start()
held = len(primary.call("RANGE", "key-", "kez")[2]) // 2
finish(
    False,
    f"it no longer serves ({reason[:70]}); a restore then finds {held} of 200 commits, and the depot has 100",
)
