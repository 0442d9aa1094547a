"""A user waits in CHANGES ... BLOCK, and is turned off. Once its login is refused, another client commits a
record.

docs/security.md says that turning a user off shuts it out immediately. So its wait must end without that
record. It is tried with three users.
CONTROL=1 takes the user's keys away instead.
"""
import os
import signal
import time
from contextlib import suppress

from rig import TMP, Client, Err, Node, finish, until

rules = {name: "on >secret ~* +@all" for name in ("ops", "a", "b", "c")}


def write_users():
    with open(f"{TMP}/users", "w") as file:
        file.writelines(f"user {name} {rule}\n" for name, rule in rules.items())


def log_in(name):
    client = Client(node.port)
    client("AUTH", name, "secret")
    return client


def is_refused(name):
    with suppress(OSError):
        return isinstance(log_in(name)("GET", "tariff/7"), Err)


write_users()
node = Node("hq").init()
node.args = ["primary", "--users-file", f"{TMP}/users"]
node.start(wait=0)
assert until(lambda: node.call("PING").startswith("NOAUTH"), 30)
ops, leaks = log_in("ops"), 0
for name in "abc":
    waiter = log_in(name)
    waiter.send("CHANGES", ops("VERSION")[0], "tariff/", "tariff0", "BLOCK", 20_000)
    time.sleep(0.2)
    rules[name] = "on >secret ~none +@read" if os.environ.get("CONTROL") else "off"
    write_users()
    node.proc.send_signal(signal.SIGHUP)
    assert until(lambda: is_refused(name), 10, 0.005)
    ops("SET", "tariff/7", "confidential")
    with suppress(OSError):
        leaks += "confidential" in str(waiter.reply())
finish(not leaks, f"{leaks} of 3 users were sent a record that was committed after they were shut out")
