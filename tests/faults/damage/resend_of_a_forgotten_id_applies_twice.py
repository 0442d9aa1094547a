"""A commit with an ID is resent after 600,000 later ones and a restore onto a new disk, so that no node has
the ID any more. It must change nothing, with SINCE or without. CONTROL=1 sends it only with SINCE.
"""
import shutil
import subprocess
import threading

from faults import CONTROL, put, read
from rig import BIN, TMP, Client, Node, encode, finish

p = Node("p").init().primary()
forms = [["a", "SINCE", 1]] + [["b"]] * (not CONTROL)
loads = [["COMMIT", "ID", *form, "PUT", "k", "loaded"] for form in forms]
first = [p.call(*load) for load in loads]
client = Client(p.port)
later = b"".join(encode(["COMMIT", "ID", n, "SINCE", 1, "PUT", "other", "v"]) for n in range(600_000))
threading.Thread(target=client.sock.sendall, args=[later], daemon=True).start()
assert all(isinstance(client.reply(), int) for _ in range(600_000))
put(p, "k", "delivered")
subprocess.run([BIN, "backup", f"127.0.0.1:{p.port}", f"{TMP}/backup"], check=True)
p.kill()
shutil.rmtree(p.dir)
shutil.copytree(TMP, p.dir, ignore=lambda _, names: set(names) - {"primary.key"})
assert p.tool("restore", "--from", f"{TMP}/backup", "--force", "--patience", "1s")[0] == 0
read(p.start(), "k")
second = [p.call(*load) for load in loads]
value = read(p, "k")[2][0]
finish(value == b"delivered", f"it got {first}, then {str(second)[:16]}, and its key is now {value}")
