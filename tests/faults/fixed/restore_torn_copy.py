"""A file-by-file copy of a running primary is torn. `restore` must not report success and then serve CORRUPT.
"""
import os
import random
import shutil
import time

from process_rig import Client, at, follower, primary, run, tool, until


def main():
    keys = 100000
    node = primary("--cache-mb", 8)
    client = Client(node.port, 30)
    for batch in range(keys // 1000):
        client.call(
            "MSET", *[x for i in range(1000) for x in (f"key{batch * 1000 + i:06}", os.urandom(100).hex())]
        )
    copy = follower("copy", node.fleet)

    def churn():
        goal = node.status()["store"]["checkpoints"] + 3
        while node.status()["store"]["checkpoints"] < goal:
            client.call(
                "MSET",
                *[x for _ in range(200) for x in (f"key{random.randrange(keys):06}", os.urandom(100).hex())],
            )

    churn()
    os.mkdir(at("saved"))  # as a slow rsync or tar does: the big file first, the small ones later
    shutil.copy(at("db", "data"), at("saved"))
    churn()
    time.sleep(1)
    for name in os.listdir(at("db")):
        if name != "data" and os.path.isfile(at("db", name)):
            shutil.copy(at("db", name), at("saved"))
    version = client.call("COMMIT", "PUT", "later", "1")
    until(lambda: copy.status()["version"] == version, 10)
    node.stop()
    shutil.rmtree(at("db"))
    os.rename(at("saved"), at("db"))
    check = tool("verify", at("db"), "--state-dir", at("state"))
    print("verify:", check.returncode, (check.stdout + check.stderr).strip()[-200:])
    done = tool("restore", at("db"), "--state-dir", at("state"))
    print("restore:", done.returncode, (done.stdout + done.stderr).strip())
    if done.returncode != 0:
        print("the torn copy was refused")
        return True
    node = primary(fleet=node.fleet)
    time.sleep(8)
    client = Client(node.port)
    sample = range(0, keys, 50)
    bad = sum(not isinstance(client.call("READ", f"key{i:06}"), list) for i in sample)
    for who in (node, copy):
        status = who.status()
        print(*(status[k] for k in ("role", "state", "version", "damaged_ranges", "state_reason")))
    print(f"restore exited with 0; unreadable keys: {bad} of {len(sample)} sampled")
    return bad == 0


run(main)
