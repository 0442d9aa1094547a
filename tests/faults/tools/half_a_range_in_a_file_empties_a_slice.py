"""`slice set --config` is given `range = "tariff/DK tariff/NP"`, spelled as on the command line, so with one
value where two are needed.

It must refuse, as the command line does for a missing END, or define that range. The ship must keep its keys.
CONTROL=1 gives the two bounds as an array.
"""
from faults import CONTROL, put, read, sh
from group_rig import command
from rig import BIN, TMP, Node, finish, until

primary, ship = Node("primary").init().primary(), Node("ship")
at = ["--address", f"127.0.0.1:{primary.port}"]
put(primary, "tariff/GB", "12")
sh(BIN, "slice", "set", "north", "--range", "tariff/DK", "tariff/NL", *at)
sh(BIN, "token", "issue", "aurora", "--slice", "north", "-o", f"{TMP}/token", *at)
ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/token"]
assert read(ship.start(), "tariff/GB", 30)[2] == [b"12"]

with open(f"{TMP}/north.toml", "w") as file:
    file.write('range = ["tariff/DK", "tariff/NP"]\n' if CONTROL else 'range = "tariff/DK tariff/NP"\n')
code, said = command("slice", "set", "north", "--config", f"{TMP}/north.toml", *at)
dropped = until(lambda: isinstance(reply := ship.call("READ", "tariff/GB"), str) and reply, 5)
finish(not dropped, f"slice set exits {code}: {said} The ship answers: {dropped or 'as before'}")
