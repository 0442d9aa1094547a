"""`archive` is given the read password, or with USER_FILE=1 a user without +@admin. It can never take a
point, so it must exit, as it does for a wrong password.
CONTROL=1 gives a wrong password.
"""
import os
from pathlib import Path

from archive_rig import start_archiver, files_of
from faults import CONTROL
from rig import TMP, Node, finish, until

for name in ("full", "read", "wrong"):
    Path(TMP, name).write_text(name)
Path(TMP, "users").write_text("user app on >read ~* +@read +@write\n")
primary = Node("primary").init()
primary.args = [
    "primary",
    "--password-file",
    f"{TMP}/full",
    "--read-password-file",
    f"{TMP}/read",
    "--users-file",
    f"{TMP}/users",
]
primary.start(wait=0)
assert until(lambda: primary.call("AUTH", "full") == b"OK", 30)
user = ["--user", "app"] * bool(os.environ.get("USER_FILE"))
process = start_archiver(
    primary, f"{TMP}/archive", "--password-file", f"{TMP}/{'wrong' if CONTROL else 'read'}", *user
)
code = until(process.proc.poll, 20)
finish(
    code, f"its exit code is {code}, with {len(files_of(f'{TMP}/archive'))} points: {process.tail(1)[-150:]}"
)
