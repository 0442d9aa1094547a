"""A file amends a booking if it is open, and a later line deletes it if it is still open. So an unbroken
import amends it, and skips the delete. Another client fills the primary's disk just after the import has
begun to send the records one by one, for which a proxy holds back one answer. The import fails with NOSPACE.
The operator makes room, and repeats it with --resume.

A resumed import must give what an unbroken one would, or refuse. CONTROL=1 does not fill the disk.
"""
import faults

faults.own_mounts()

import json
import os
import socket
import threading

from command_rig import commit, run, value
from faults import CONTROL, Disk
from rig import TMP, Node, finish, free_port

FILE, PORT = f"{TMP}/bookings.jsonl", free_port()
LINES = [
    {"key": "booking/1", "value": os.urandom(200_000).hex(), "if_value": "open"},
    {"key": "booking/1", "deleted": True, "if_value": "open"},
]
to_fill = not CONTROL


def fill():
    for n in range(10_000):
        if not isinstance(primary.call("COMMIT", "PUT", f"scan/{n:05}", os.urandom(100_000)), int):
            return


def pump(source, sink):
    global to_fill
    try:
        while data := source.recv(1 << 16):
            if to_fill and data.startswith(b"-CONFLICT"):
                to_fill = False
                fill()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def forward(server):
    while True:
        client, node = server.accept()[0], socket.create_connection(("127.0.0.1", primary.port))
        for ends in (client, node), (node, client):
            threading.Thread(target=pump, args=ends, daemon=True).start()


def load(*options):
    return run("import", f"127.0.0.1:{PORT}", FILE, "--state-dir", f"{TMP}/notes", "--timeout=60s", *options)


disk = Disk("disk", 150)
faults.sh("fallocate", "-l", "80M", f"{disk.root}/spare")
primary = Node("primary", disk.root).init().primary("--cache-mb", 16)
commit(primary, "PUT", "booking/1", "open")
threading.Thread(target=forward, args=[socket.create_server(("127.0.0.1", PORT))], daemon=True).start()
with open(FILE, "w") as file:
    file.writelines(json.dumps(line) + "\n" for line in LINES)

code, said = load()
if not CONTROL:
    assert "NOSPACE" in said
    os.remove(f"{disk.root}/spare")
    commit(primary, "PUT", "probe", os.urandom(1 << 20))
    code, said = load("--resume")
is_there = value(primary, "booking/1") is not None
finish(code != 0 or is_there, f"import exits {code}, and the booking is {'there' if is_there else 'deleted'}")
