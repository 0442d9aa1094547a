"""A pair's standby has a full disk, so one commit stays in the primary's log. Another client, on new
connections, sends commits with new IDs, which the primary never logs, and reads after each. Those reads
must go on. CONTROL=1 leaves the disk as it is.
"""
from faults import CONTROL, own_mounts

own_mounts()
from pair_rig import Site, fill
from rig import Client, Err, finish, until

site = Site(on_disks=(2,))
primary = site.first
while not CONTROL:
    free = fill(site.standby.disk)
    error = until(lambda: isinstance(reply := site.send(primary, 300_000), Err) and reply, 60, 0)
    if error.startswith("TIMEOUT"):
        break
    # The primary had already heard of the lack, and logged nothing.
    free()
    assert until(lambda: isinstance(site.send(primary, 300_000), int), 30)


def logged():
    return [row["version"] for row in primary.status()["members"] if row["self"]]


before, refused = logged(), 0
for n in range(50):
    client = Client(primary.port)
    answer = client("COMMIT", "ID", f"id{n}", "SINCE", 1, "PUT", "k", n)
    refused += isinstance(client("READ", "cargo/00000"), Err)
print("the last commit got:", answer, "\nthe log's end, before and after:", before, logged())
finish(not refused, f"{refused} of 50 reads were refused")
