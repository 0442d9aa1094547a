"""Two sheets saved as "CSV UTF-8", each with its byte-order mark, are joined with cat. import refuses a row
that repeats the header, so it must not store the second header as a record.

CONTROL=1 saves them without the mark.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
mark = "" if os.environ.get("CONTROL") else "\ufeff"
text = "".join(f"{mark}Vessel;Container\r\nAurora;TWFU{n}\r\n" for n in (1, 2))
done = subprocess.run(
    [
        BIN,
        "import",
        f"127.0.0.1:{primary.port}",
        "-",
        "--key-column",
        "Container",
        "--key-prefix",
        "box/",
        "--state-dir",
        TMP,
    ],
    input=text.encode(),
)
keys = primary.call("RANGE", "", "")[2][::2]
finish(b"box/Container" not in keys, f"exit {done.returncode}, keys {keys}")
