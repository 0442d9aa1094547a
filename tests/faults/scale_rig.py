"""A load in a process of its own, a slow disk, and a node's memory."""
import atexit
import multiprocessing
import os
import subprocess
import time

import rig
from rig import TMP, Client, Node, encode, until


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def fill(node, keys, pair, per_commit=2000):
    """Puts pair(i) for each i of `keys`, and returns the last version."""
    client = Client(node.port, 300)
    for at in range(0, len(keys), per_commit):
        last = client("COMMIT", *[word for i in keys[at : at + per_commit] for word in ("PUT", *pair(i))])
        assert isinstance(last, int), last
    client.close()
    return last


class Load:
    """Sends request(n) for n = 0, 1, ..., `rate` a second in pipelines of `depth`. Waits are not made up."""

    def __init__(self, node, request, rate, depth=1):
        self.shared = multiprocessing.Array("d", [rate, 0, 0, 0, 0], lock=False)
        self.process = multiprocessing.Process(target=self.run, args=(node.port, request, depth), daemon=True)
        self.process.start()

    count = property(lambda self: int(self.shared[1]))
    version = property(lambda self: int(self.shared[2]))
    refused = property(lambda self: int(self.shared[4]))

    def run(self, port, request, depth):
        client, shared, due = Client(port, 300), self.shared, time.time()
        while shared[0] > 0:
            batch = b"".join(encode(request(self.count + i)) for i in range(depth))
            due = max(due + depth / max(shared[0], 0.01), time.time() - 0.2)
            while shared[0] > 0 and time.time() < due:
                time.sleep(min(0.1, max(0, due - time.time())))
            if shared[0] <= 0:
                return
            began = time.time()
            try:
                client.sock.sendall(batch)
                for reply in [client.reply() for _ in range(depth)]:
                    if isinstance(reply, int):
                        shared[2] = reply
                    else:
                        shared[4] += 1
            except OSError:
                return
            shared[1] += depth
            shared[3] = max(shared[3], time.time() - began)

    def set_rate(self, rate):
        self.shared[0] = rate

    def longest_wait(self):
        """Since the last call."""
        wait, self.shared[3] = self.shared[3], 0
        return wait

    def stop(self):
        self.set_rate(0)
        self.process.join()
        return self.version


def ship(name, source, *args, wait=60, root=TMP):
    """A follower that feeds nobody, and takes data only from that address."""
    node = Node(name, root)
    node.relays, node.state = False, f"{TMP}/{name}.state"
    node.args = [
        "follower",
        "--primary",
        source,
        "--source",
        source,
        "--token-file",
        f"{TMP}/join.token",
        *args,
    ]
    return node.start(wait)


def own_mb(node):
    """Its memory, without the program's file."""
    return node.rss_mb("RssAnon")


def logged(node, text):
    return sum(text in line for line in open(node.log, errors="replace"))


def slow_down(root, node):
    """Puts the folder on a disk of 3,000 operations a second. Stop the node first."""
    source, program = f"{os.path.dirname(rig.__file__)}/fleet/slow_fs.c", f"{TMP}/slowfs"
    subprocess.run(
        f"cc -O1 {source} -o {program} $(pkg-config --cflags --libs fuse3)", shell=True, check=True
    )
    below = f"{root}.below"
    if os.path.ismount(root):
        os.mkdir(below), subprocess.run(["mount", "--bind", root, below], check=True)
        atexit.register(subprocess.run, ["umount", "-l", below])
    else:
        os.rename(root, below), os.mkdir(root)
    words = [program, "-f", "-o", "max_threads=64", root]
    fs = subprocess.Popen(words, env={**os.environ, "BELOW": below}, stderr=subprocess.DEVNULL)
    atexit.register(lambda: (node.kill(), subprocess.run(["umount", "-l", root]), fs.kill()))
    assert until(lambda: os.stat(root).st_dev != os.stat(below).st_dev, 10)
