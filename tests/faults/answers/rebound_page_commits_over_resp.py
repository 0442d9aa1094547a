"""A node has the default of no password on loopback. A web page whose name has been rebound to the RESP
address is of the same origin to the browser, so `fetch` may use any method with no preflight. Its request
line is then an inline command. The script sends what `fetch("/tariff", {method: "SET"})` and its like send.
None may change anything.
CONTROL=1 uses the method POST.
"""
import contextlib
import socket
import time

from faults import CONTROL, put
from rig import Node, finish

node = Node("p").init().primary()
keys = {"SET": "/tariffs/north", "APPEND": "/tariffs/south", "DEL": "/bookings/17"}
for key in keys.values():
    put(node, key, "kept")
for method, key in keys.items():
    host = f"rebound.example:{node.port}"
    head = f"{'POST' if CONTROL else method} {key} HTTP/1.1\r\nHost: {host}\r\nOrigin: http://{host}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", node.port), 10) as browser, contextlib.suppress(OSError):
        browser.sendall(head.encode())
        while browser.recv(4096):
            pass
time.sleep(2)
changed = {
    key: value for key, value in zip(keys.values(), node.call("READ", *keys.values())[2]) if value != b"kept"
}
finish(not changed, f"the page's requests changed {changed}")
