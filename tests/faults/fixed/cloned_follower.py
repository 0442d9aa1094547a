"""Two machines made from one disk image of a follower must both be listed, or the clash must be reported."""
import hashlib
import os
import shutil
import time

from process_rig import at, follower, primary, run


def witness(name):
    return at(
        "state", hashlib.sha256((os.path.realpath(at(name)) + "/").encode()).hexdigest()[:32] + ".witness"
    )


def main():
    node = primary()
    node.call("COMMIT", "PUT", "k", "1")
    image = follower("a", node.fleet, "--name", "image")
    assert image.reaches("in_step")
    image.stop()
    shutil.copytree(at("a"), at("b"))  # a clone has the same path, and so finds the same witness
    shutil.copy(witness("a"), witness("b"))
    ships = [follower(name, node.fleet, "--name", "ship-" + name) for name in "ab"]
    assert all(ship.reaches("in_step") for ship in ships)
    time.sleep(3)
    listed = [f["name"] for f in node.status()["fleet"] if f["state"] != "absent"]
    warnings = [
        line
        for n in (node, *ships)
        for line in n.text().splitlines()
        if " warning " in line or " error " in line
    ]
    ships[1].stop()
    time.sleep(12)
    print("12 s after ship-b stopped:", [(f["name"], f["state"]) for f in node.status()["fleet"]])
    print(f"followers connected: 2; listed: {len(listed)} {listed}; warnings: {len(warnings)}")
    return len(listed) == 2 or bool(warnings)


run(main)
