"""An export's CSV must hold no cell that a spreadsheet runs, by the manual's own rule for such cells.

Base64 begins with + for 1 in 64 binary values, and a .tsv that is split at commas begins a cell after each.
CONTROL=1 stores a binary value with another first byte, and text with a semicolon for the comma.
"""
import csv
import re
import subprocess

from faults import CONTROL
from rig import BIN, TMP, Node, finish

node = Node("primary").init().primary()
seal = (b"\x00" if CONTROL else b"\xf8") + b"\x0d\x7e\x07\x5f\xf6"
node.call("MSET", "seal/1", seal, "note/1", "dented;=1+1;see photo" if CONTROL else "dented,=1+1,see photo")
live = []
for name in ("all.csv", "all.tsv"):
    subprocess.run([BIN, "export", f"127.0.0.1:{node.port}", "--output", f"{TMP}/{name}"], check=True)
    with open(f"{TMP}/{name}", newline="") as file:
        cells = [cell for row in csv.reader(file) for cell in row]
    live += [(name, cell) for cell in cells if re.match(r"[=@]|[+-].*[^0-9.]", cell)]
finish(not live, f"cells that are formulas: {live}")
