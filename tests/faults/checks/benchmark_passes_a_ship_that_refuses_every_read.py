"""In `bench convoy --workload voyages`, a proxy before one ship with a slice turns the reply to every READ of
its own keys into OUTSIDE. In a second run it leaves the values out of each reply.

The benchmark must fail both runs, and for that reason.
CONTROL=1 changes one bit of a value instead, which it does notice.
"""
import os
from concurrent.futures import ThreadPoolExecutor

import convoy_front
import rig

COMPLAINTS = {"value": "answered a wrong value", "outside": "FAILED: OUTSIDE", "no_values": "a reply lacks"}
faults = ["value"] if os.environ.get("CONTROL") else ["outside", "no_values"]
runs = list(ThreadPoolExecutor().map(lambda fault: convoy_front.convoy("sea-1", fault), faults))
assert all(count > 0 for _, _, count in runs), runs
rig.finish(
    all(code == 1 and COMPLAINTS[fault] in text for fault, (code, text, _) in zip(faults, runs)),
    "; ".join(
        f"{count} replies with {fault}: exit {code}, {convoy_front.verdict(text)}"
        for fault, (code, text, count) in zip(faults, runs)
    ),
)
