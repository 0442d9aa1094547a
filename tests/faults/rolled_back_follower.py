"""Starts a follower whose volume may have been rolled back, with its link up, and judges what it serves."""
import time

from rig import finish, until


def start_and_judge(follower, before):
    """`before` is its last reply to READ k. It may catch up first, or report a restore once in touch."""
    follower.start(wait=0)
    first = until(lambda: isinstance(reply := follower.call("READ", "k"), list) and reply, 60, 0.002)
    unvouched = follower.status()["unvouched"]
    assert follower.reaches(before[0], 60) and until(lambda: follower.status()["state"] == "in_step", 30)
    assert until(lambda: not follower.status()["unvouched"], 30)
    time.sleep(5)
    last = follower.call("READ", "k")
    finish(
        first[0] >= before[0] or last[1] != before[1],
        f"read {before}; after the restart {first}, with unvouched {unvouched}; 5 s after in_step {last}",
    )
