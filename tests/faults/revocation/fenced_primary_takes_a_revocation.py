"""`token revoke` on a fenced old primary exits 0 and says "for good", but no node ever hears of it.

A standby is promoted, and the old primary is started again and fenced. The manual's procedure for a stolen
computer is run on the old machine. It must exit 6, as FENCED, or else the token must be shut out.
CONTROL=1 runs it on the new primary.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Node, finish, until

old, standby, stolen = Node("old").init(), Node("standby"), Node("stolen")
addresses = f"{old.addr},{standby.addr}"
old.primary()
standby.follower(addresses)
subprocess.run(
    [
        BIN,
        "token",
        "issue",
        "aurora",
        "--address",
        f"127.0.0.1:{old.port}",
        "--output",
        f"{TMP}/aurora.token",
    ],
    check=True,
)
stolen.args = ["follower", "--primary", addresses, "--token-file", f"{TMP}/aurora.token"]
first = old.call("COMMIT", "PUT", "first", "1")
assert standby.reaches(first, 20) and stolen.start().reaches(first, 20)
time.sleep(2)
old.kill(), standby.stop()
assert standby.tool("promote", "--force", "--key-file", f"{TMP}/primary.key")[0] == 0
stolen.stop(), standby.primary(), old.start()
assert until(lambda: old.status()["state"] == "fenced", 30)

asked = standby if os.environ.get("CONTROL") else old
code = subprocess.run([BIN, "token", "revoke", "aurora", "--address", f"127.0.0.1:{asked.port}"]).returncode
time.sleep(3)
later = standby.call("COMMIT", "PUT", "secret", "committed after the revocation")
fed = bool(stolen.start().reaches(later, 15))
finish(
    code == 6 or (code == 0 and not fed),
    f"token revoke exits {code}; the stolen follower gets later commits: {fed}",
)
