"""A pair's standby is down for a moment, or its disk stalls, so an INCR gets TIMEOUT. The GET behind it on
the same connection must fail or be final: if it misses the INCR, that must never take effect.
CONTROL=1 leaves the fault out.
"""
import contextlib
import time

from faults import CONTROL, own_mounts, read

own_mounts()
from pair_rig import Site, must
from rig import Client, finish


@contextlib.contextmanager
def restarted(node):
    node.kill()
    yield
    node.start()


def lands_late(key, fault):
    client, seen = Client(site.primary().port), None
    must(client("ROLE")[0] == b"master" and client("SET", key, 0) == b"OK", "no primary")
    # A primary that waits long closes its connections, which tells nothing untrue.
    with contextlib.nullcontext() if CONTROL else fault, contextlib.suppress(OSError):
        print("INCR:", client("INCR", key))
        client.send("GET", key)
        time.sleep(0.3)
    with contextlib.suppress(OSError):
        seen = client.reply()
    must(site.whole(), "the pair is not whole again")
    site.goes_on(site.primary())
    later = read(site.primary(), key)[2][0]
    print(f"{key}: GET gave {seen!r}, and with no other write later {later!r}")
    return isinstance(seen, bytes) and seen != later


site = Site(on_disks=(2,))
faults = {"stall": site.standby.disk.frozen(), "restart": restarted(site.standby)}
late = [name for name, fault in faults.items() if lands_late(name, fault)]
finish(not late, f"cases in which an INCR took effect after the next GET had missed it: {late}")
