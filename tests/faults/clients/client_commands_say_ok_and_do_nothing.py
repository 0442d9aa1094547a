"""A request that is answered OK must have been carried out. Refusing it is right too.
"""
from rig import TMP, Client, Err, Node, finish, until


open(f"{TMP}/password", "w").write("a long enough password\n")
p = Node("p").init()
p.args = ["primary", "--password-file", f"{TMP}/password"]
p.start(wait=0)
assert until(lambda: "NOAUTH" in str(p.call("VERSION")), 20)
operator, writer, stranger = Client(p.port), Client(p.port, 2), Client(p.port)
for client in (operator, writer):
    assert client("AUTH", "a long enough password") == b"OK"


def answers(*words):
    try:
        return not isinstance(writer(*words), Err)
    except OSError:
        return False


untrue = []
if stranger("AUTH", "nobody", "a long enough password") == b"OK":
    untrue.append("AUTH as an unknown user")
if operator("CLIENT", "LIST") == b"OK":
    untrue.append("CLIENT LIST")
if operator("CLIENT", "KILL", "%s:%d" % writer.sock.getsockname()) == b"OK" and answers("PING"):
    untrue.append("CLIENT KILL")
writer = Client(p.port, 2)
writer("AUTH", "a long enough password")
if operator("CLIENT", "PAUSE", 60000, "WRITE") == b"OK" and answers("SET", "k", 1):
    untrue.append("CLIENT PAUSE")
finish(not untrue, f"answered OK with no effect: {untrue}")
