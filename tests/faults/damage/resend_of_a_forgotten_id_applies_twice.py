"""A commit with an ID and no SINCE is resent after 600,000 later ones and a restore onto a new disk, so
that no node has the ID any more. It must change nothing. CONTROL=1 adds SINCE to it.
"""
import shutil
import subprocess
import threading

from faults import CONTROL, put, read
from rig import BIN, TMP, Client, Node, encode, finish

p = Node("p").init().primary()
load = ["COMMIT", "ID", "a", *(["SINCE", 1] if CONTROL else []), "PUT", "k", "loaded"]
first = p.call(*load)
client = Client(p.port)
later = b"".join(encode(["COMMIT", "ID", n, "PUT", "other", "v"]) for n in range(600_000))
threading.Thread(target=client.sock.sendall, args=[later], daemon=True).start()
assert all(isinstance(client.reply(), int) for _ in range(600_000))
put(p, "k", "delivered")
subprocess.run([BIN, "backup", f"127.0.0.1:{p.port}", f"{TMP}/backup"], check=True)
p.kill()
shutil.rmtree(p.dir)
shutil.copytree(TMP, p.dir, ignore=lambda _, names: set(names) - {"primary.key"})
assert p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(p.start(), "k")
second = p.call(*load)
value = read(p, "k")[2][0]
finish(value == b"delivered", f"it got {first}, then {str(second)[:16]}, and its key is now {value}")
