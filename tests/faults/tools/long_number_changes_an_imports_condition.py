"""A line has `if_unwritten_since` the current version, and a value with a number of 22 digits, such as a
tracking number. Nobody has written the key since, so the record must apply, or else the line must be refused.

CONTROL=1 gives the number 12 digits.
"""
from command_rig import at, run
from faults import CONTROL, put
from rig import TMP, Node, finish

primary = Node("primary").init().primary()
version = put(primary, "parcel/7", "old")
value = '{"tracking":%s}' % ("940011189922" if CONTROL else "9400111899223197428490")
with open(f"{TMP}/parcels.jsonl", "w") as file:
    print('{"key":"parcel/7","value":%s,"if_unwritten_since":%d}' % (value, version), file=file)
code, said = run("import", at(primary), f"{TMP}/parcels.jsonl", "--state-dir", f"{TMP}/notes")
got = primary.call("GET", "parcel/7").decode()
finish(
    got == value or code == 2, f"import exits {code}, and the key is {got}. It said: {said.splitlines()[0]}"
)
