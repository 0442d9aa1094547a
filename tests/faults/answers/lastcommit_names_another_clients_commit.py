"""A client pipelines a commit, a GET and LASTCOMMIT, which must give "this connection's last commit, or nil".

First the commit is a resend, and another client has committed since. Then it is a commit that gets CONFLICT,
on a connection that has made none. CONTROL=1 reads with READ in place of GET.
"""
from faults import CONTROL
from rig import Client, Node, encode, finish

primary = Node("primary").init().primary()


def with_last_commit(commit):
    client, requests = Client(primary.port), [commit, f"{'READ' if CONTROL else 'GET'} slot/13", "LASTCOMMIT"]
    client.sock.sendall(b"".join(encode(request.split()) for request in requests))
    answer, _, last = (client.reply() for _ in requests)
    return answer, last and last[0]


booking = "COMMIT ID booking-1 SINCE 1 PUT slot/13 TW-2"
booked, others = primary.call(*booking.split()), primary.call("COMMIT", "PUT", "other", "y")
again, after_resend = with_last_commit(booking)
refusal, after_conflict = with_last_commit("COMMIT IFABSENT slot/13 PUT slot/13 TW-3")
assert again == booked and refusal.startswith("CONFLICT"), (again, refusal)
finish(
    after_resend == booked and after_conflict is None,
    f"another client made version {others}; LASTCOMMIT gives {after_resend} after a resend of {booked}, and"
    f" {after_conflict} on a connection whose only commit got CONFLICT",
)
