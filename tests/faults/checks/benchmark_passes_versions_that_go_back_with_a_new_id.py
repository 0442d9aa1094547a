"""In `bench convoy --workload voyages`, which restores nothing, a proxy makes a whole ship report version 1
now and then, under another restore id. The next reply has the first id again.

The benchmark must fail: "no node's version may go back".
CONTROL=1 keeps the id, and it does notice that.
"""
import os

import convoy_front
import rig

code, text, count = convoy_front.convoy(
    "ship-1", "back" if os.environ.get("CONTROL") else "back_with_another_id"
)
assert count > 0, text
rig.finish(
    code == 1 and "ship-1 went back" in text,
    f"the version went back {count} times: exit {code}, {convoy_front.verdict(text)}",
)
