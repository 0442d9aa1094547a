"""Both standbys go down, and the primary is left with a commit that no majority has. The operator stops it,
begins 'A majority is gone', and ends `restore --force` with Ctrl-C because the standbys are back. One is told
to take over, and takes a commit. The old primary is started again, and later becomes the primary. An
interrupted restore must show nothing wrong. CONTROL=1 leaves the restore out.
"""
import os
import signal
import subprocess
import time

from group_rig import Group, command, takeover
from rig import BIN, Client, encode, finish, until

group = Group()
old, standbys = group.primary(), group.standbys()
old.call("COMMIT", "PUT", "slot", "free")
time.sleep(0.5)
bulk = [word for n in range(3) for word in ("PUT", f"scan/{n}", os.urandom(8 << 20))]
client, request = Client(old.port), encode(["COMMIT", "PUT", "slot", "never acknowledged", *bulk])
for member in standbys:
    member.proc.kill()
client.sock.sendall(request)
print("the commit without a majority:", client.reply()[:60])
old.stop()

if not os.environ.get("CONTROL"):

    def logged():
        return sum(
            os.path.getsize(f"{old.dir}/{name}") for name in os.listdir(old.dir) if name.startswith("log.")
        )

    # On a busy machine the restore could otherwise finish before this script's next turn.
    os.nice(-19)
    restore = subprocess.Popen(
        ["nice", "-n", "38", BIN, "restore", old.dir, "--state-dir", old.state, "--force"],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    until(lambda: logged() > 24 << 20, 20, 0.0005)
    restore.send_signal(signal.SIGINT)
    os.nice(19)
    print(
        "restore ended with",
        restore.wait(),
        "and left the member's file:",
        os.path.exists(f"{old.dir}/member"),
    )

for member in standbys:
    member.kill()
    member.start()
assert takeover(standbys[0], "--force")[0] == 0
new = group.primary(among=standbys)
version = new.call("COMMIT", "IF", "slot", "free", "PUT", "slot", "acknowledged")
old.start()
assert group.whole(), old.tail()
time.sleep(1)
reads = {member.name: member.call("READ", "slot") for member in group.members}
print(f"acknowledged as version {version}; reads: {reads}")
group.describe()
print(command("switchover", f"127.0.0.1:{new.port}", "--to", old.name))
last = group.primary().call("READ", "slot")
finish(all(read[2] == [b"acknowledged"] for read in [*reads.values(), last]), f"the primary reads {last}")
