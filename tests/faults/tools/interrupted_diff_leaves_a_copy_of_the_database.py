"""An operator sees that `diff` has named the wrong point, and presses Ctrl-C while it rebuilds the database
in --temp-dir. The command is then run to its end.

After that, --temp-dir must not hold a copy of the data.
CONTROL=1 interrupts nothing.
"""
import os
import signal
import subprocess

from archive_rig import start_archiver, caught_up
from command_rig import at, run
from faults import CONTROL
from rig import BIN, TMP, Client, Node, finish, until

ARCHIVE, SCRATCH = f"{TMP}/archive", f"{TMP}/scratch"


def megabytes():
    return int(subprocess.run(["du", "-sk", SCRATCH], capture_output=True).stdout.split()[0]) // 1000


primary = Node("primary").init().primary()
client = Client(primary.port)
for batch in range(100):
    assert (
        client("MSET", *[w for n in range(5000) for w in (f"box/{batch:03}/{n:04}", os.urandom(200))])
        == b"OK"
    )
start_archiver(primary, ARCHIVE, every="1s")
assert caught_up(primary, ARCHIVE)
os.mkdir(SCRATCH)

command = ["diff", at(primary), ARCHIVE, "--temp-dir", SCRATCH, "--output", f"{TMP}/undo.jsonl"]
first = subprocess.Popen([BIN, *command], preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
if not CONTROL:
    assert until(lambda: megabytes() > 80 or first.poll() is not None, 60, 0.005)
    first.send_signal(signal.SIGINT)
first.wait()
assert run(*command)[0] == 0
finish(
    megabytes() < 5,
    f"--temp-dir is left with {megabytes()} MB, for a database of 100 MB: {os.listdir(SCRATCH)}",
)
