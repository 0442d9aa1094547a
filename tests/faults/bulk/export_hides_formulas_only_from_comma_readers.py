"""An export's CSV holds no live formula. A .tsv file is read with tabs, and a .csv file with semicolons
wherever the decimal mark is a comma. Read in those ways (here by Python's csv module, in its Excel dialect),
no cell may begin with =.

CONTROL=1 stores the formulas at the start of the values, where export does hide them.
"""
import csv
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
for name, before in (("note/1", "dented;"), ("note/2", "dented\t"), ("note/3", "dented\n")):
    primary.call(
        "SET", name, ("" if os.environ.get("CONTROL") else before) + "=1+1" + before[-1] + "see photo"
    )
live = {}
for name, separator in (("notes.tsv", "\t"), ("notes.csv", ";")):
    assert (
        subprocess.run([BIN, "export", f"127.0.0.1:{primary.port}", "--output", f"{TMP}/{name}"]).returncode
        == 0
    )
    rows = csv.reader(open(f"{TMP}/{name}", newline=""), delimiter=separator)
    live[name] = [cell for row in rows for cell in row if cell.startswith("=")]
finish(not any(live.values()), f"cells that are formulas: {live}")
