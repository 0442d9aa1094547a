"""Imports of different records from standard input, run side by side by one user (as with xargs -P), must all
succeed.

CONTROL=1 gives each its own --state-dir.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
ROUNDS, WIDTH, failures = 10, 2, []
for round in range(ROUNDS):
    for part in range(WIDTH):
        with open(f"{TMP}/part{part}", "w") as file:
            file.writelines(f'{{"key":"{round}/{part}/{n:05}","value":"{n}"}}\n' for n in range(2000))
    imports = [
        subprocess.Popen(
            [
                BIN,
                "import",
                f"127.0.0.1:{primary.port}",
                "-",
                "--state-dir",
                f"{TMP}/notes{part if os.environ.get('CONTROL') else ''}",
            ],
            stdin=open(f"{TMP}/part{part}"),
            stderr=subprocess.PIPE,
            text=True,
        )
        for part in range(WIDTH)
    ]
    failures += [
        (each.returncode, said.strip())
        for each in imports
        for said in [each.communicate()[1]]
        if each.returncode
    ]
stored = len(primary.call("RANGE", "", "", "LIMIT", 100_000)[2]) // 2
finish(
    not failures,
    f"{len(failures)} of {ROUNDS * WIDTH} imports failed, {stored} of {ROUNDS * WIDTH * 2000} records are in"
    + (f"; exit {failures[0][0]}: {failures[0][1].replace(TMP, '')}" if failures else ""),
)
