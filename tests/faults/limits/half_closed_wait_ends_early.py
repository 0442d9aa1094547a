"""A client sends WAITVERSION with 10 s and shuts its sending side, as `nc -N` does. The version comes at 3 s.

It must get the version. CONTROL=1 leaves the sending side open.
"""
import os
import socket
import threading
import time

from rig import Client, Node, finish

node = Node("hq").init().primary()
client = Client(node.port)
client.send("WAITVERSION", 2, 10_000)
if not os.environ.get("CONTROL"):
    client.sock.shutdown(socket.SHUT_WR)
threading.Timer(3, node.call, ("SET", "slot/1", "TW-1")).start()
start = time.monotonic()
reply = client.reply()
finish(isinstance(reply, list), f"after {time.monotonic() - start:.1f} s of 10: {reply}")
