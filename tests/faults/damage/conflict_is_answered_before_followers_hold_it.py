"""A booking with an ID meets a conflict while a pair's standby is cut off. The primary dies and the standby
takes over. A CONFLICT that was answered must be that ID's answer for good. CONTROL=1 cuts no link.
"""
from faults import CONTROL, put
from pair_rig import Site
from rig import finish


def book(node, name):
    return str(
        node.call("COMMIT", "ID", name, "SINCE", 1, "IFABSENT", "slot", "PUT", "slot", name, timeout=5)
    )


site = Site()
put(site.first, "slot", "taken")
first = [book(site.first, "before")]
if not CONTROL:
    site.wiring.cut()
first.append(book(site.first, "after"))
site.first.kill()
site.take_over(site.standby)
site.standby.call("COMMIT", "DEL", "slot")
second = [book(site.standby, name) for name in ("before", "after")]
kept = [again.startswith("CONFLICT") for reply, again in zip(first, second) if reply.startswith("CONFLICT")]
finish(kept and all(kept), f"the IDs got {first}, then {second}")
