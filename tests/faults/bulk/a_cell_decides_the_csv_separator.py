"""The header decides a CSV file's separator. A sound file with semicolons must import, whatever its cells
say.

One remark, 500 rows down, is "dented, container". CONTROL=1 leaves its comma out.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
rows = [f"TWFU{n};Aurora;sound" for n in range(1000)]
rows[500] = "TWFU500;Aurora;dented" + (" container" if os.environ.get("CONTROL") else ", container")
with open(f"{TMP}/sheet.csv", "w") as file:
    file.write("\r\n".join(["Container;Vessel;Remark", *rows, ""]))
done = subprocess.run(
    [
        BIN,
        "import",
        f"127.0.0.1:{primary.port}",
        "sheet.csv",
        "--key-column",
        "Container",
        "--state-dir",
        TMP,
    ],
    cwd=TMP,
    capture_output=True,
    text=True,
)
stored = len(primary.call("RANGE", "", "", "LIMIT", 2000)[2]) // 2
finish(
    done.returncode == 0 and stored == 1000,
    f"exit {done.returncode}, {stored} of 1000 records; {done.stderr.strip()}",
)
