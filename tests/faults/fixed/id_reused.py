"""A commit that reuses an ID for other operations must get an error, not the acknowledgement of the first."""
from rig import Err, Node, finish

p = Node("p").init().primary()
first = p.call("COMMIT", "ID", "request-1", "SINCE", 1, "PUT", "a", "1")
p.kill()
p.start()
same, other = p.call("COMMIT", "ID", "request-1", "SINCE", 1, "PUT", "a", "1"), p.call(
    "COMMIT", "ID", "request-1", "SINCE", 1, "PUT", "b", "2"
)
finish(
    same == first and isinstance(other, Err),
    f"first {first}, its resend {same}, another commit {other}; b is {p.call('READ', 'b')[2][0]}",
)
