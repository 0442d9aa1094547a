"""The primary reboots with its clock an hour behind, and a bad batch follows. The archiver's clock is right.
`restore --at` the true time before that batch must give the good data, or refuse. CONTROL=1 keeps the clock.
"""
from archive_rig import archived, start_archiver
from command_rig import clock, commit, now, nowhere
from faults import CONTROL, read
from rig import BIN, TMP, Node, finish

primary, archive = Node("primary").init().primary(), f"{TMP}/archive"
start_archiver(primary, archive)
assert archived(archive, commit(primary, "PUT", "tariff", "good"))
before_the_batch = now()
primary.stop()
primary.program = [*clock("+0" if CONTROL else "-1h"), BIN]
assert archived(archive, commit(primary.start(), "PUT", "tariff", "bad"))
copy = Node("copy")
code, said = copy.tool("restore", "--from", archive, "--at", before_the_batch)
if code != 0:
    finish(not CONTROL, f"refused: {said}")
tariff = read(copy.follower(nowhere()), "tariff", 20)[2]
finish(tariff == [b"good"], f"--at {before_the_batch} exits 0 with {tariff}")
