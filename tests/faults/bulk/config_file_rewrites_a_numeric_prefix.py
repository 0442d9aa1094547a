"""`key-prefix = 1.10` in a --config file must put the records under "1.10", or be refused for its missing
quotes. It must not overwrite those under "1.1". CONTROL=1 quotes it.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
primary.call("COMMIT", "PUT", "1.1/box", "tariff 1.1")
with open(f"{TMP}/records.csv", "w") as file:
    file.write("id,rate\n/box,10\n")
with open(f"{TMP}/import.toml", "w") as file:
    file.write(
        'key-column = "id"\nkey-prefix = ' + ('"1.10"' if os.environ.get("CONTROL") else "1.10") + "\n"
    )
code = subprocess.run(
    [
        BIN,
        "import",
        f"127.0.0.1:{primary.port}",
        f"{TMP}/records.csv",
        "--state-dir",
        f"{TMP}/notes",
        "--config",
        f"{TMP}/import.toml",
    ]
).returncode
records = primary.call("RANGE", "", "")[2]
finish(
    b"tariff 1.1" in records and (code != 0 or b"1.10/box" in records),
    f"exit {code}; the database holds {records}",
)
