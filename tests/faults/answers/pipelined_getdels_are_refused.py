"""One client pipelines 400 GETDELs of 2 MB each. None may be refused. CONTROL=1 sends them one at a time."""
from faults import CONTROL
from rig import Client, Err, Node, encode, finish

client = Client(Node("p").init().primary().port, 120)
requests = [["GETDEL", f"manifest/{n}"] for n in range(400)]
assert all(client("SET", key, "x" * 2_000_000) == b"OK" for _, key in requests)
if not CONTROL:
    client.sock.sendall(b"".join(map(encode, requests)))
refused = sum(isinstance(client(*each) if CONTROL else client.reply(), Err) for each in requests)
finish(not refused, f"{refused} of 400 were refused")
