"""A primary with --sync-followers 1 has one follower, whose link (a proxy) comes to delay what the primary
sends by 6 s. Commits arrive 20 times a second, and each waits over 6 s. "After 2 s, state_reason reports it",
and tidemark_awaiting_followers is 1. CONTROL=1 sends one commit at a time over the same link.
"""
import os
import queue
import socket
import threading
import time
import urllib.request

from rig import Client, Node, finish, free_port

CONTROL, delay, web, relay_port = os.environ.get("CONTROL"), [0], free_port(), free_port()
primary = Node("primary").init().primary("--sync-followers", 1, "--http", f"127.0.0.1:{web}")


def spawn(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def pipe(source, sink, delayed):
    line = queue.Queue()

    def drain():
        while (item := line.get())[1]:
            time.sleep(max(0, item[0] - time.time()))
            sink.sendall(item[1])

    spawn(drain)
    while data := source.recv(65536):
        line.put((time.time() + delay[0] * delayed, data))
    line.put((0, b""))


def proxy(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", primary.fleet))
        spawn(pipe, near, far, 0)
        spawn(pipe, far, near, 1)


threading.excepthook = lambda _: None
spawn(proxy, socket.create_server(("127.0.0.1", relay_port)))
Node("ship").follower(f"127.0.0.1:{relay_port}", "--source", f"127.0.0.1:{relay_port}")
assert isinstance(primary.call("COMMIT", "PUT", "a", "1"), int)
client, sent, waits = Client(primary.port, 60), [], []


def write():
    for i in range(1200):
        if not CONTROL or len(sent) == len(waits):
            sent.append(time.time())
            client.send("COMMIT", "PUT", "a", i)
        time.sleep(0.05)


def read():
    while isinstance(client.reply(), int):
        waits.append(time.time() - sent[len(waits)])


spawn(write)
spawn(read)
for _ in range(60):
    delay[0] += 0.1
    time.sleep(0.3)
late = told = 0
for _ in range(100):
    waiting = sent[len(waits) :]
    if waiting and time.time() - waiting[0] > 3:
        late += 1
        gauge = (
            "\ntidemark_awaiting_followers 1"
            in urllib.request.urlopen(f"http://127.0.0.1:{web}/metrics").read().decode()
        )
        told += bool(gauge or primary.status()["state_reason"])
    time.sleep(0.2)
print(f"the last commit waited {waits[-1]:.1f} s; {len(sent) - len(waits)} wait now; log: {primary.tail(1)}")
finish(
    late > 0 and told >= 0.9 * late,
    f"a commit had waited over 3 s in {late} samples, and status or metrics told of it in {told}",
)
