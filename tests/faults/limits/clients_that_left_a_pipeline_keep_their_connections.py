"""A node has --max-connections 50 and --stall-timeout 2s. 50 clients each pipeline WAITVERSION (an hour) and
500 READs, give up and close. Ten stall timeouts later a new client must get in. CONTROL=1 pipelines 50 READs.
"""
import os
import time

from rig import Client, Node, encode, finish

node = Node("primary").init().primary("--max-connections", 50, "--stall-timeout", "2s")
time.sleep(0.5)
for _ in range(50):
    client = Client(node.port)
    client.sock.sendall(
        encode(["WAITVERSION", 1000, 3600000])
        + encode(["READ", "slot/12"]) * (50 if os.environ.get("CONTROL") else 500)
    )
    client.close()
time.sleep(20)
reply = node.call("PING")
finish(reply == b"PONG", f"20 s after every client had closed, a new one got: {str(reply)[:60]}")
