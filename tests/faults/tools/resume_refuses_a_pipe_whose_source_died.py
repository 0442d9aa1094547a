"""`producer | tidemark import -`, and the producer dies after a whole line. Clients change records that are
in. "After any failure, fix the cause and repeat the command with --resume ... This also works for a pipe,
and for a file that has grown": it must send the rest, and only that.
GROWN=1 imports a file, which then grows. CONTROL=1 ends the first input within a line.
"""
import json
import os
from pathlib import Path

from command_rig import at, run, set_all, values
from faults import CONTROL
from rig import TMP, Node, finish

LINES = [json.dumps({"key": f"box/{n:04}", "value": "booked"}) + "\n" for n in range(2000)]
primary = Node("primary").init().primary()


def load(text, *options):
    Path(TMP, "in.jsonl").write_text(text)
    source = f"{TMP}/in.jsonl" if os.environ.get("GROWN") else "-"
    return run("import", at(primary), source, "--state-dir", f"{TMP}/notes", *options, input=text)


load("".join(LINES[:1000]) + LINES[1000][:10] * CONTROL)
set_all(primary, "box/", 100, "loaded")
code, said = load("".join(LINES), "--resume")
held = values(primary, "box/")
finish(
    code == 0 and held == ["loaded"] * 100 + ["booked"] * 1900,
    f"the resume exits {code}, and {len(held)} of 2000 records are in: {said}",
)
