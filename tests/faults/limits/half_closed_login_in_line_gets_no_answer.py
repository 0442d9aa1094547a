"""A guesser keeps its address's line at about 5 s. A script on that address sends the right password and a
request, and then ends its sending side, as `nc -N` does. No login is refused, so it must get its answer.

CONTROL=1 has no guesser.
"""
import socket
import time

from faults import CONTROL
from rig import TMP, Client, Node, encode, finish, free_port, until

with open(f"{TMP}/password", "w") as file:
    file.write("right")
http, node = free_port(), Node("primary").init()
node.args = ["primary", "--password-file", file.name, "--http", f"127.0.0.1:{http}"]
node.start(0)
assert until(lambda: node.call("AUTH", "right") == b"OK", 20)
line = [Client(node.port) for _ in range(0 if CONTROL else 110)]
for number, guesser in enumerate(line):
    guesser.send("AUTH", f"guess-{number}")
time.sleep(0.3)
requests = {
    node.port: encode(["AUTH", "right"]) + encode(["PING"]),
    http: b"GET /v1/status HTTP/1.1\r\nHost: 127.0.0.1:%d\r\nAuthorization: Bearer right\r\n\r\n" % http,
}
clients = [socket.create_connection(("127.0.0.1", port), 30) for port in requests]
for client, request in zip(clients, requests.values()):
    client.sendall(request)
    client.shutdown(socket.SHUT_WR)
resp, web = (client.makefile("rb").read()[:15] for client in clients)
finish(resp == b"+OK\r\n+PONG\r\n" and web == b"HTTP/1.1 200 OK", f"RESP got {resp}, and HTTP {web}")
