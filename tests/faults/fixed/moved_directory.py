"""A cleanly stopped primary, moved to another disk with a symlink left at the old path, should serve again.
"""
import os
import shutil

from process_rig import at, primary, run


def main():
    node = primary()
    node.call("COMMIT", "PUT", "k", "1")
    node.stop()
    os.mkdir(at("disk2"))
    shutil.move(at("db"), at("disk2", "db"))
    os.symlink(at("disk2", "db"), at("db"))
    status = primary().status()
    print(status["state_reason"])
    print("state with the same command line:", status["state"])
    return status["state"] == "serving"


run(main)
