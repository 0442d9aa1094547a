"""A ship follows two regions within 20 MB a month. One takes a snapshot of 11 MB. The operator takes it out
of the file, deletes its directory, and puts it back, as for one that has exited for damaged data.

"A region that was removed counts until the month ends", so a second snapshot must not fit.
CONTROL=1 puts it back under another directory's name.
"""
import os
import shutil
import signal
from pathlib import Path

from command_rig import add_scans, background
from faults import CONTROL
from rig import TMP, Node, finish, until

BUDGET = 20_000_000
north, south = (Node(name).init().primary() for name in ("north", "south"))
add_scans(north, 11)
version = north.call("VERSION")[0]
large, small, renamed = Node("large"), Node("small"), Node("renamed")


def configure(*regions):
    tables = [
        f'[[follower]]\ndir="{node.dir}"\nlisten="127.0.0.1:{node.port}"\n'
        f'primary=["{primary.addr}"]\ntoken-file="{primary.dir}/join.token"\n'
        for node, primary in regions
    ]
    top = f'state-dir="{TMP}/state"\nmonthly-budget="{BUDGET}"\n'
    Path(TMP, "followers.toml").write_text(top + "".join(tables))


def spent_by(node):
    return node.status()["month_bytes"]


configure((large, north), (small, south))
supervisor = background("followers", "followers", "--config", f"{TMP}/followers.toml").proc
assert large.reaches(version, 40) and until(lambda: spent_by(large) > 11 << 20, 5)
first = spent_by(large)
configure((small, south))
supervisor.send_signal(signal.SIGHUP)
assert until(lambda: any(name.endswith(".traffic") for name in os.listdir(f"{TMP}/state")), 30)
shutil.rmtree(large.dir)
again = renamed if CONTROL else large
configure((again, north), (small, south))
supervisor.send_signal(signal.SIGHUP)
again.reaches(version, 30)
spent = first + spent_by(again) + spent_by(small)
finish(spent <= BUDGET, f"the regions have spent {spent} bytes of a budget of {BUDGET}")
