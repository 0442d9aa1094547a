"""Both standbys go down, and the primary is left with a commit that no majority has. The operator stops it,
begins 'A majority is gone', and ends `restore --force` with Ctrl-C because the standbys are back. One is told
to take over, and takes a commit. The old primary is started again, and later becomes the primary. An
interrupted restore must show nothing wrong. CONTROL=1 leaves the restore out.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from group_rig import Group, command, takeover
from rig import BIN, Client, encode, finish

group = Group()
old, standbys = group.primary(), group.standbys()
old.call("COMMIT", "PUT", "slot", "free")
time.sleep(0.5)
bulk = [word for n in range(3) for word in ("PUT", f"scan/{n}", os.urandom(8 << 20))]
client, request = Client(old.port), encode(["COMMIT", "PUT", "slot", "never acknowledged", *bulk])
# It must be whole before the primary misses its standbys, or it is refused.
client.sock.sendall(request[:-1])
for member in standbys:
    member.proc.kill()
client.sock.sendall(request[-1:])
print("the commit without a majority:", client.reply()[:60])
old.stop()

if not os.environ.get("CONTROL"):
    # It syncs the key once it has applied its entries, and before it makes the jump.
    ctrl_c = f"strace -f -o /dev/null -P {old.dir}/primary.key -e inject=fdatasync:signal=INT".split()
    restore = subprocess.run(
        [*ctrl_c, BIN, "restore", old.dir, "--state-dir", old.state, "--force"],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    assert restore.returncode == -signal.SIGINT and os.path.exists(f"{old.dir}/member"), restore
    assert any(b"never acknowledged" in log.read_bytes() for log in Path(old.dir).glob("log.*"))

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
