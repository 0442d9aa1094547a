"""A growing file is imported with --resume now and then. One run loses the reply to its commit. A client then
changes one of those keys, the file grows, and the next run goes on. It "sends only the rest", and no commit
"is made twice".

CONTROL=1 lets the file grow only after one more --resume.
"""
import socket
import subprocess
import threading

from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port

primary = Node("primary").init().primary()
server = socket.create_server(("127.0.0.1", free_port()))
lose_a_reply = threading.Event()


def serve(near):
    with near, socket.create_connection(("127.0.0.1", primary.port)) as far:
        losing = threading.Event()

        def back():
            while (data := far.recv(1 << 20)) and not losing.is_set():
                near.sendall(data)
            near.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=back, daemon=True).start()
        while data := near.recv(1 << 20):
            if b"COMMIT" in data and lose_a_reply.is_set():
                lose_a_reply.clear(), losing.set()
            far.sendall(data)


def link():
    while True:
        threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()


def grow(path, numbers):
    with open(path, "a") as file:
        file.writelines(f'{{"key":"order/{n:03}","value":"new"}}\n' for n in numbers)


def run(path, *more):
    address = "%s:%d" % server.getsockname()
    return subprocess.run([BIN, "import", address, path, "--state-dir", f"{TMP}/notes", *more]).returncode


threading.excepthook = lambda _: None
threading.Thread(target=link, daemon=True).start()
found = {}
for numbers in range(30), range(130, 100, -1):  # keys that descend are sorted first
    path, key = f"{TMP}/orders-{numbers[0]}.jsonl", f"order/{numbers[15]:03}"
    grow(path, numbers[:10])
    assert run(path) == 0
    grow(path, numbers[10:20])
    lose_a_reply.set()
    assert run(path, "--resume") != 0
    assert isinstance(primary.call("COMMIT", "IF", key, "new", "PUT", key, "shipped"), int)
    if CONTROL:
        assert run(path, "--resume") == 0
    grow(path, numbers[20:])
    found[key] = (
        run(path, "--resume"),
        primary.call("GET", key),
        primary.call("GET", f"order/{numbers[-1]:03}"),
    )
finish(
    set(found.values()) == {(0, b"shipped", b"new")},
    f"the exit code of --resume, the order that a client had shipped, and the last order are {found}",
)
