"""A relay sends half of a message of 10 MiB. The primary's status must count what it holds for that, and no
longer once the link has closed. CONTROL=1 sends nothing.
"""
from faults import CONTROL
from rig import Node, finish, until
from wire import call_as_relay

SIZE = 0 if CONTROL else 10 << 20
primary = Node("primary").init().primary()
link = call_as_relay(primary, "relay")
if not CONTROL:
    link.sendall(SIZE.to_bytes(4, "little") + bytes(SIZE // 2))
counted = until(lambda: primary.status().get("fleet_buffered_bytes", 0) == SIZE, 5)
link.close()
released = until(lambda: primary.status().get("fleet_buffered_bytes", 0) == 0, 5)
finish(counted and released, f"counted: {counted}; released: {released}")
