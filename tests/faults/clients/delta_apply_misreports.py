"""`delta apply` says "The follower now serves version N", and exits 0, while the follower answers LOADING.

A ship with no link starts on an empty disk, and is brought up by the manual's three steps: ticket, make,
apply. If the command says that it serves, it must.
CONTROL=1 seeds the ship from a backup first.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish, free_port, until

primary, ship = Node("primary").init().primary(), Node("ship")
here, there = f"127.0.0.1:{primary.port}", f"127.0.0.1:{ship.port}"


def run(*words):
    return subprocess.run(
        [BIN, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True
    ).stdout


if os.environ.get("CONTROL"):
    run("backup", here, f"{TMP}/freight.backup")
    ship.tool("restore", "--from", f"{TMP}/freight.backup")
primary.call("COMMIT", "PUT", "cargo", "1")
ship.follower(f"127.0.0.1:{free_port()}")
run("delta", "ticket", there, f"{TMP}/ticket")
run("delta", "make", here, f"{TMP}/ticket", f"{TMP}/delta")
said = run("delta", "apply", there, f"{TMP}/delta").strip()
serves = until(lambda: isinstance(ship.call("READ", "cargo"), list), 5)
finish(serves or "now serves" not in said, f"{said!r}; a read gets {str(ship.call('READ', 'cargo'))[:60]}")
