"""A script passes `--force=$FORCE` with the variable unset. `--force=false` and `--force=0` do not force, so
an empty value must be refused or taken for no. `restore` gets a backup that lacks 200 commits; WHAT=promote
promotes a follower of a lost primary. CONTROL=1 passes `--force=false`.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Node, finish

option = "--force=false" if os.environ.get("CONTROL") else "--force="
primary = Node("primary").init().primary()
if os.environ.get("WHAT") == "promote":
    standby = Node("standby").follower(primary.addr)
    assert standby.reaches(primary.call("COMMIT", "PUT", "first", "1"), 20)
    time.sleep(2), primary.kill(), standby.stop()
    code, said = standby.tool("promote", option, "--key-file", f"{TMP}/primary.key")
    print(said)
    finish(code != 0, f"`promote {option}` exits {code}")
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{TMP}/backup"], check=True)
for i in range(200):
    primary.call("COMMIT", "PUT", f"k{i:03}", "v")
primary.stop()
code, said = primary.tool("restore", option, "--from", f"{TMP}/backup")
print(said)
kept = len(primary.start().call("RANGE", "k", "l")[2]) // 2
finish(kept == 200, f"`restore {option}` exits {code}, and {kept} of 200 acknowledged commits are left")
