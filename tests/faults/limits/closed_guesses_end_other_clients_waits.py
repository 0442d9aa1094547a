"""A guesser sends a wrong password on each connection and closes it, 200 times a second. A client on another
address has the right password, sends WAITVERSION and ends its sending, as `nc -N` does. The guesser never has
more than one connection open, so it must not cost that client its answer. CONTROL=1 has no guesser.
"""
import socket
import threading
import time

from faults import CONTROL
from rig import TMP, Client, Node, encode, finish, until

with open(f"{TMP}/password", "w") as file:
    file.write("right")
node = Node("primary").init()
node.args = ["primary", "--password-file", file.name]
node.start(0)
assert until(lambda: node.call("AUTH", "right") == b"OK", 20)
writer = Client(node.port)
writer("AUTH", "right")


def guess():
    began = time.time()
    for number in range(34 * 200):
        time.sleep(max(0, began + number / 200 - time.time()))
        with socket.create_connection(("127.0.0.1", node.port), 30, ("127.0.0.2", 0)) as guesser:
            guesser.sendall(encode(["AUTH", f"guess-{number}"]))


thread = threading.Thread(target=(lambda: None) if CONTROL else guess, daemon=True)
thread.start()
time.sleep(22)
version, clients = writer("VERSION")[0], []
for _ in range(12):
    clients.append(client := Client(node.port))
    assert client("AUTH", "right") == b"OK"
    client.send("WAITVERSION", version + 1, 60_000)
    client.sock.shutdown(socket.SHUT_WR)
    time.sleep(1)
thread.join()
writer("COMMIT", "PUT", "k", "v")
replies = [client.file.read() for client in clients]
failed = [reply for reply in replies if not reply or reply.startswith(b"-")]
finish(not failed, f"{len(failed)} of 12 waits of 60 s ended early: {failed[:1]}")
