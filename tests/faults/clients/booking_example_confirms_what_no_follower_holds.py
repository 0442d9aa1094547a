"""With a pair's standby cut off, book_shipment.py gets no version and gives up. It is run again, as its text
says, "to find out". Then the primary's disk is lost and the standby takes over. A booking that the example
has confirmed must still hold. CONTROL=1 brings the standby back before the second run.
"""
import subprocess
import sys

from faults import CONTROL
from pair_rig import Site
from rig import finish


def book(node, booking):
    words = [sys.executable, "examples/clients/book_shipment.py", f"127.0.0.1:{node.port}", "12", booking]
    return subprocess.run(words, capture_output=True, timeout=60).returncode


site = Site()
site.wiring.cut()
assert book(site.first, "TW-1") == 2
if CONTROL:
    site.mend()
confirmed = book(site.first, "TW-1") == 0
site.first.kill()
site.take_over(site.standby)
rival = book(site.standby, "TW-2") == 0
finish(not (confirmed and rival), f"slot 12 was confirmed to TW-1: {confirmed}, and then to TW-2: {rival}")
