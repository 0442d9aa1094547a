"""A primary that is stopped cleanly under load must first hand every acknowledged commit to its connected
follower.
"""
import random
import threading

from rig import Client, Node, encode, finish

lost = []
for trial in range(3):
    p = Node(f"p{trial}").init().primary()
    f = Node(f"f{trial}").follower(p.addr)
    assert f.reaches(p.call("COMMIT", "PUT", "n", 0), 10)
    threading.Timer(1 + random.random(), p.proc.terminate).start()
    c, acked = Client(p.port), 0
    try:
        while True:
            c.sock.sendall(encode(["COMMIT", "PUT", "n", 1]) * 50)
            acked = max([acked] + [v for v in (c.reply() for _ in range(50)) if isinstance(v, int)])
    except OSError:
        pass
    assert p.proc.wait() == 0
    f.reaches(acked, 2)
    lost.append(max(0, acked - f.call("VERSION")[0]))
finish(not any(lost), f"acknowledged commits that the follower never got, in three stops: {lost}")
