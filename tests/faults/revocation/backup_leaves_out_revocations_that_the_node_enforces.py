"""A token is revoked. One bit of DIR/revocations then rots on the running primary, which goes on refusing the
token. A later `backup` must carry the revocation, or fail. It is verified, restored onto a new disk, and the
revoked token calls. CONTROL=1 leaves the bit alone.
"""
import os
import shutil
import subprocess
import time

from rig import BIN, TMP, Node, finish


def run(*words):
    done = subprocess.run([BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(words[0], "exits", done.returncode, repr(done.stdout.strip()[-160:]))
    return done.returncode


primary = Node("primary").init().primary()
open(f"{TMP}/stolen.token", "wb").write(primary.call("TOKEN", "ISSUE", "stolen"))
assert primary.call("TOKEN", "REVOKE", "stolen") == b"OK"
version = primary.call("COMMIT", "PUT", "secret", "written after the revocation")
if not os.environ.get("CONTROL"):
    with open(f"{primary.dir}/revocations", "r+b") as file:
        data = file.read()
        file.seek(20)
        file.write(bytes([data[20] ^ 1]))
time.sleep(3)
if run("backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup") or run("verify", f"{TMP}/backup"):
    finish(True, "the backup was refused")
print("status:", {k: primary.status()[k] for k in ("state", "state_reason")})
primary.kill()
new = Node("new")
os.mkdir(new.dir, 0o700)
shutil.copy(f"{TMP}/primary.key", new.dir)
assert new.tool("restore", "--from", f"{TMP}/backup", "--force")[0] == 0
new.primary()
thief = Node("thief")
thief.args = ["follower", "--primary", new.addr, "--token-file", f"{TMP}/stolen.token"]
fed = thief.start().reaches(version, 10)
print("thief:", thief.call("READ", "secret"))
assert "has been revoked" in thief.tail(50), "a primary that feeds nobody proves nothing"
finish(
    not fed,
    (
        f"the revoked token {'copied the database' if fed else 'got nothing'} from a primary restored from a"
        " later backup"
    ),
)
