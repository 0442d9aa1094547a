"""With --sync-followers 1 and the follower cut off, book_shipment.py gets no reply and is ended. It is run
again, as its text says, "to find out". Then the primary's disk is lost and the follower is promoted. A
booking that the example has confirmed must still hold. CONTROL=1 brings the follower back before the second
run.
"""
import subprocess
import sys

from faults import CONTROL, Link, promote, put, read
from rig import Node, finish

p = Node("p").init().primary("--sync-followers", 1)
link = Link(p)
heir = Node("heir").follower(link.addr)
put(p, "voyage/7", "open")
link.cut = True


def book(node, booking, seconds=40):
    words = [sys.executable, "examples/clients/book_shipment.py", f"127.0.0.1:{node.port}", "12", booking]
    return subprocess.run(words, capture_output=True, timeout=seconds).returncode


assert book(p, "TW-1") == 2
if CONTROL:
    link.cut = False
    assert heir.reaches(p.call("VERSION")[0], 20)
confirmed = book(p, "TW-1") == 0
p.kill()
code, said = promote(heir)
assert code == 0, said
read(heir.primary(), "slot/12")
rival = book(heir, "TW-2") == 0
finish(not (confirmed and rival), f"slot 12 was confirmed to TW-1: {confirmed}, and then to TW-2: {rival}")
