"""import takes field names in any case, and stores a number, array or object as the text that the file has.

The lines hold a 20-digit SIM card number inside an object, and "Deleted":true beside "Key".
CONTROL=1 uses 19 digits and "deleted".
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
control = os.environ.get("CONTROL")
tracker = '{"iccid":%s}' % ("8944500102198304826" + ("" if control else "1"))
primary.call("SET", "gone", "x")
codes = [
    subprocess.run(
        [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", TMP], input=line, text=True
    ).returncode
    for line in (
        '{"key":"tracker","value":%s}\n' % tracker,
        '{"Key":"gone","%seleted":true}\n' % ("d" if control else "D"),
    )
]
values = primary.call("READ", "tracker", "gone")[2]
finish(values == [tracker.encode(), None], f"exits {codes}; the two keys read {values}")
