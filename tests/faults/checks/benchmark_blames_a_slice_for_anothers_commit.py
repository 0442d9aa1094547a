"""During the last check of `bench convoy --workload voyages`, another client makes one commit in
a ship's voyage, just as that ship's `ports/` are compared. No reply is changed.

The benchmark may fail the run, but must count no wrong answer.
CONTROL=1 leaves the commit out.
"""
import os
import re

import convoy_front
import rig

control = os.environ.get("CONTROL")
code, text, count = convoy_front.convoy("sea-2", "none" if control else "another_client")
assert control or count > 0, text
blame = re.search(r"\S+ has other records.*", text)
rig.finish(
    not re.search(r"checked, [1-9]\d* wrong", text),
    f"exit {code}, {convoy_front.verdict(text)}; {blame[0] if blame else 'nobody is blamed'}",
)
