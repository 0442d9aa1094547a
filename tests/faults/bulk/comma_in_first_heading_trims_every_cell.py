"""Spaces in CSV are data, unless the header has one after its first separator. This header has none there:
its first column is only named "Weight, kg", in quotes, as a spreadsheet saves it. Cells must be stored as the
file has them, and keys that differ in a space must stay apart.

CONTROL=1 names that column "Weight in kg".
"""
import csv
import json
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
heading = "Weight in kg" if os.environ.get("CONTROL") else "Weight, kg"


def load(name, rows, *options):
    with open(f"{TMP}/{name}", "w", newline="") as file:
        csv.writer(file).writerows(rows)
    done = subprocess.run(
        [BIN, "import", f"127.0.0.1:{primary.port}", f"{TMP}/{name}", "--state-dir", TMP, *options]
    )
    assert done.returncode == 0


load(
    "sheet.csv",
    [[heading, "Container", "Stowage"], ["1200", "TWFU1", "  4 12 "]],
    "--key-column",
    "Container",
)
cell = json.loads(primary.call("READ", "TWFU1")[2][0])["Stowage"]
load("pairs.csv", [[heading, "key", "value"], ["1", "bay/A", "one"], ["2", "bay/A ", " two"]])
pairs = primary.call("RANGE", "bay/", "bay0")[2]
finish(
    cell == "  4 12 " and pairs == [b"bay/A", b"one", b"bay/A ", b" two"],
    f"exit 0 twice; the cell '  4 12 ' is stored as {cell!r}, and two records as {pairs}",
)
