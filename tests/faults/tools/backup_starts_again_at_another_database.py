"""The primary of the north's pair dies during the nightly `backup` and an `export`. While they wait for a
takeover, its address is given to a member of the south's pair, as happens to containers, and that member
comes to lead the south. The two regions have the same password, here none.

Each command must fail, or write the north's data, and last night's backup must not be replaced by another
database's.
CONTROL=1 gives the south another address.
"""
import os
import shutil
import signal
import time

from command_rig import add_scans, at, run, set_all, start
from faults import CONTROL
from group_rig import Pair, takeover
from rig import TMP, Node, finish, until

BACKUP, EXPORT = f"{TMP}/north.backup", f"{TMP}/north.jsonl"

south = Pair(name="south", nodes=[Node("s1").init(), Node("s2")])
set_all(south.primary(), "south/", 100, "booked")
(moved,) = south.standbys()
moved.args[moved.args.index("--key-file") + 1] = shutil.copy(f"{TMP}/primary.key", f"{TMP}/south.key")
north = Pair()
primary, (standby,) = north.primary(), north.standbys()
set_all(primary, "north/", 100, "booked")
add_scans(primary, 150)
assert run("backup", at(primary), BACKUP)[0] == 0

commands = []
for words in (("backup", at(primary), BACKUP), ("export", at(primary), "--output", EXPORT)):
    commands.append(start(*words))
    assert until(lambda: os.path.exists(words[-1] + ".partial"), 20, 0.001)
    commands[-1].proc.send_signal(signal.SIGSTOP)  # so that both are under way at the kill
primary.kill()
for command in commands:
    command.proc.send_signal(signal.SIGCONT)
time.sleep(3)
moved.stop()
if not CONTROL:
    moved.port = primary.port
moved.start()
assert south.whole()
assert until(lambda: run("switchover", at(moved), "--to", moved.name)[0] == 0, 20, 1)
time.sleep(5)
assert takeover(standby)[0] == 0

backup_code, export_code = (command.proc.wait(90) for command in commands)
compared = run("diff", at(standby), BACKUP, "--start", "north/", "--end", "north0", "--temp-dir", TMP)
exported = [line[:16] for line in open(EXPORT)] if export_code == 0 else []
own, foreign = (sum(f'"{region}/' in line for line in exported) for region in ("north", "south"))
finish(
    compared[0] == 0 and (export_code != 0 or (own, foreign) == (100, 0)),
    f"backup exits {backup_code}, and its file is"
    f" {'the north' if compared[0] == 0 else 'another database'}'s; export"
    f" exits {export_code} with {own} of the north's 100 bookings and {foreign} of the south's",
)
