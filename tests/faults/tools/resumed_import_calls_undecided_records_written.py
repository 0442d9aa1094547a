"""A bad batch has deleted 300 keys, and is undone by an import with if_unwritten_since. The primary has
restarted since, and cannot decide some of the conditions. The import loses its connection, and is finished
with --resume. It must name those records as undecided, and exit with 6. CONTROL=1 keeps the connection.
"""
import socket
import subprocess
import threading
import time

from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port

primary = Node("primary").init().primary()
keys = [f"order/{n:04}" for n in range(600)]
primary.call("MSET", *[word for key in keys for word in (key, "open")])
bad = primary.call("COMMIT", *[word for key in keys[::2] for word in ("DEL", key)])
primary.call("DEL", *keys[1::2])  # other keys, and rightly
primary.stop(), primary.start()
with open(f"{TMP}/undo.jsonl", "w") as file:
    file.writelines(f'{{"key":"{key}","value":"open","if_unwritten_since":{bad}}}\n' for key in keys[::2])

server = socket.create_server(("127.0.0.1", free_port()))
broken = threading.Event()


def serve(near):
    far, losing = socket.create_connection(("127.0.0.1", primary.port)), threading.Event()

    def back():
        while (data := far.recv(1 << 20)) and not losing.is_set():
            near.sendall(data)
        time.sleep(0.5)
        near.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=back, daemon=True).start()
    while data := near.recv(1 << 20):
        if data.count(b"COMMIT") > 1 and not CONTROL and not broken.is_set():
            broken.set(), losing.set()
        far.sendall(data)


def link():
    while True:
        threading.Thread(target=serve, args=[server.accept()[0]], daemon=True).start()


def run(*more):
    words = [
        BIN,
        "import",
        "%s:%d" % server.getsockname(),
        f"{TMP}/undo.jsonl",
        "--state-dir",
        f"{TMP}/notes",
        *more,
    ]
    done = subprocess.run(words, stderr=subprocess.PIPE, text=True)
    print(done.stderr[-300:])
    return done.returncode, done.stderr


threading.excepthook = lambda _: None
threading.Thread(target=link, daemon=True).start()
code, said = run()
if not CONTROL:
    assert code == 1 and "Left out" not in said
    code, said = run("--resume")
missing = primary.call("MGET", *keys[::2]).count(None)
assert missing > 0
finish(
    code == 6 and said.count("Left out") == missing,
    f"{missing} of 300 keys are not put back, and nobody wrote any; import exited {code}, called"
    f" {said.count('Left out')} undecided, and said of {said.count('has been written since the diff')} that"
    f" they had"
    " been written since",
)
