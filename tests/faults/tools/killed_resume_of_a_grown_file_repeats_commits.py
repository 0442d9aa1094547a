"""An import fails before its last commit. The file grows, and --resume is killed just after it has passed the
old end. A client changes one of the new keys, and the next --resume goes on. No commit "is made twice".

CONTROL=1 lets the first import succeed.
"""
import socket
import subprocess
import threading

from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port, until

primary = Node("primary").init().primary()
server = socket.create_server(("127.0.0.1", free_port()))
plan = {"waits": 0, "breaks_at": 0, "kills": None}


def serve(near):
    with near, socket.create_connection(("127.0.0.1", primary.port)) as far:

        def back():
            while data := far.recv(1 << 20):
                if not plan.get("mute"):
                    near.sendall(data)

        threading.Thread(target=back, daemon=True).start()
        while data := near.recv(1 << 20):
            plan["waits"] += data.count(b"WAITVERSION")
            if 0 < plan["breaks_at"] <= plan["waits"]:
                return near.shutdown(socket.SHUT_RDWR)
            if plan["kills"] and b"order/00100" in data:
                plan["mute"] = True
                plan["kills"].set()
            far.sendall(data)


def link():
    while True:
        threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()


def grow(path, numbers):
    with open(path, "a") as file:
        file.writelines(f'{{"key":"{stem}order/{n:05}","value":"{"new" * 100}"}}\n' for n in numbers)


def start(path, *more):
    return subprocess.Popen(
        [BIN, "import", "%s:%d" % server.getsockname(), path, "--state-dir", f"{TMP}/notes", *more]
    )


threading.excepthook = lambda _: None
threading.Thread(target=link, daemon=True).start()
found = []
for stem in "abc":  # the note is saved once a second, which can hide it
    path, key = f"{TMP}/{stem}.jsonl", f"{stem}order/00100"
    grow(path, range(10))
    plan.update(waits=0, breaks_at=0 if CONTROL else 3)  # the link breaks just before the commit
    assert (start(path, "--timeout", "2s").wait() == 0) == CONTROL
    grow(path, range(10, 150_000))
    plan.update(breaks_at=0, kills=threading.Event())
    resume = start(path, "--resume")
    assert plan["kills"].wait(30) and until(lambda: primary.call("GET", key), 30, 0.005)
    resume.kill(), resume.wait()
    plan.update(kills=None, mute=False)
    assert isinstance(primary.call("COMMIT", "IF", key, "new" * 100, "PUT", key, "shipped"), int)
    found.append((start(path, "--resume").wait(), primary.call("GET", key)[:7]))
finish(
    set(found) == {(0, b"shipped")}, f"the exit code of the last --resume, and the shipped order, are {found}"
)
