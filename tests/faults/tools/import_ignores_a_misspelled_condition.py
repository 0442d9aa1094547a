"""An import's record has a condition that does not hold, under a name that is not quite right, or in CSV,
which has no conditions. It must stop with exit code 2 and leave the key alone. Fields of the user's own are
still ignored. CONTROL=1 spells the conditions right.
"""
import json
from pathlib import Path

from command_rig import at, commit, run, value
from faults import CONTROL
from rig import TMP, Node, finish

primary = Node("primary").init().primary()


def outcome(name, text):
    commit(primary, "PUT", "slot", "booked")
    Path(TMP, name).write_text(text + "\n")
    code, _ = run("import", at(primary), f"{TMP}/{name}", "--state-dir", f"{TMP}/notes")
    return code, value(primary, "slot")


def line(**fields):
    return json.dumps({"key": "slot", "value": "mine", **fields})


slips = [
    "ifAbsent",
    "if-absent",
    "ifabsent",
    "if_absnet",
    "ifnotexists",
    "ifabsnet",
    "only_if_absent",
    "IF NEW",
]
slips += ["ifversion", "if_valeu", "ifvalue", "if_value_b64", "if_unwritten", "unwritten_since", "if"]
many = {f"note{n}": n for n in range(30)}
files = [("in.jsonl", line(**{name: True})) for name in slips]
files += [("in.jsonl", line(**many, if_absnet=True))]
files += [("in.jsonl", line(if_absent=True)[:-1] + ', "if_absent": false}')]
files += [("in.jsonl", line(if_unwritten_since=0)[:-1] + ', "if_unwritten_since": 99}')]
files += [("in.csv", f"key,value,{name}\nslot,mine,free") for name in ("if_value", "if_absent", "ifValue")]
if CONTROL:
    files = [("in.jsonl", line(if_absent=True)), ("in.jsonl", line(if_value="free"))]
wrong = [text for name, text in files if outcome(name, text) != (0 if CONTROL else 2, b"booked")]
own = line(
    iface="eth0",
    id_value=1,
    cif_value=2,
    is_absent=False,
    fee_if_late=3,
    tariff=1,
    modified="today",
    old_value="x",
    absent=False,
    gift=True,
)
if outcome("in.jsonl", own) != (0, b"mine"):
    wrong.append(own)
finish(not wrong, f"handled wrongly: {wrong}")
