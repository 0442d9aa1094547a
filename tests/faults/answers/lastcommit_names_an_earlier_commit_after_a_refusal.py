"""A client makes a commit. Then it pipelines LASTCOMMIT behind a write that is refused: for a key that is too
long, for a right that it lacks, and as a transaction that gets EXECABORT.

LASTCOMMIT is "of this connection's last write, or nil if that made no commit". CONTROL=1 has each write
refused with CONFLICT instead.
"""
from faults import CONTROL
from rig import TMP, Client, Err, Node, encode, finish

open(f"{TMP}/users", "w").write("user bookings on >secret ~slot/* +@read +@write\n")
primary = Node("primary").init()
primary.args = ["primary", "--users-file", f"{TMP}/users"]
primary.start(wait=2)
client, wrong = Client(primary.port), []
assert client("AUTH", "bookings", "secret") == b"OK"
for write in (
    f"COMMIT PUT slot/{'9' * 1024} x",
    "COMMIT PUT tariff/7 x",
    "SETEX slot/2 60 x",
    "MULTI,SET slot/2 x,SET slot/3,EXEC",
):
    earlier = client("COMMIT", "PUT", "slot/1", "TW-1")
    requests = ["COMMIT IFABSENT slot/1 PUT slot/1 x"] if CONTROL else write.split(",")
    client.sock.sendall(b"".join(encode(request.split()) for request in [*requests, "LASTCOMMIT"]))
    refusal, last = [client.reply() for _ in requests][-1], client.reply()
    assert isinstance(refusal, Err), refusal
    if last is not None:
        wrong.append(f"after {refusal.split()[0]} it gives {last[0]}, and the commit before was {earlier}")
finish(not wrong, "; ".join(wrong) or "LASTCOMMIT is nil after each refusal")
