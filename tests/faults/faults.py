"""Faults for the scripts beside it: a link that can be cut, a disk that can lose power, and copies of a
machine.
"""
import os
import sys


def own_mounts():
    """Runs the script again in a mount namespace of its own. Call it before importing rig."""
    if not os.environ.get("UNSHARED"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "UNSHARED": "1"})


import contextlib
import fcntl
import queue
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time

CONTROL = bool(os.environ.get("CONTROL"))


def sh(*words):
    subprocess.run(list(map(str, words)), check=True, capture_output=True)


class Link:
    """Forwards a port to a node's fleet port. While cut, it carries nothing and closes nothing. It can also
    `delay` what goes to the node.
    """

    def __init__(self, node):
        import rig

        self.node, self.cut, self.delay, port = node, False, 0, rig.free_port()
        self.addr, self.server = f"127.0.0.1:{port}", socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            a = self.server.accept()[0]
            try:
                b = socket.create_connection(("127.0.0.1", self.node.fleet))
            except OSError:
                a.close()
                continue
            for pair in ((a, b, True), (b, a, False)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, a, b, inward):
        arrived = queue.Queue()

        def receive():
            try:
                while data := a.recv(1 << 16):
                    arrived.put((time.time() + self.delay * inward, data))
            except OSError:
                pass
            arrived.put((0, b""))

        threading.Thread(target=receive, daemon=True).start()
        try:
            while True:
                due, data = arrived.get()
                time.sleep(max(0, due - time.time()))
                while self.cut:
                    time.sleep(0.02)
                if not data:
                    break
                b.sendall(data)
        except OSError:
            pass
        for s in (a, b):
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


class Disk:
    """An image of the script's own."""

    def __init__(self, name, mb=200, kind="ext4"):
        import atexit

        import rig

        assert os.environ.get("UNSHARED")
        self.root, self.image = f"{rig.TMP}/{name}", f"{rig.TMP}/{name}.img"
        os.mkdir(self.root)
        sh("truncate", "-s", f"{mb}M", self.image)
        sh(f"mkfs.{kind}", "-qF", "-m0", self.image)
        sh("mount", "-o", "loop", self.image, self.root)
        atexit.register(lambda: subprocess.run(["umount", "-l", self.root]))

    @contextlib.contextmanager
    def frozen(self):
        """Holds up every write."""
        sh("fsfreeze", "-f", self.root)
        try:
            yield
        finally:
            sh("fsfreeze", "-u", self.root)

    def snapshot(self):
        """Returns a function that rolls the volume back to now, block by block. Stop its node first."""
        with self.frozen():
            sh("cp", "--sparse=always", self.image, self.image + ".snapshot")

        def roll_back():
            sh("umount", self.root)
            sh("cp", "--sparse=always", "--remove-destination", self.image + ".snapshot", self.image)
            sh("mount", "-o", "loop", self.image, self.root)

        return roll_back

    def power_loss(self, node):
        """Drops all that was not synced."""
        import rig

        assert os.path.ismount(self.root)
        if node.proc.poll() is None:
            node.proc.send_signal(signal.SIGSTOP)
            # Until then a thread could meet the dead disk, and tell of it in its witness or to its peers.
            os.waitid(os.P_PID, node.proc.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        fd = os.open(self.root, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # FS_IOC_SHUTDOWN, without flushing the journal
        os.close(fd)
        node.kill()
        rig.until(lambda: subprocess.run(["umount", self.root], capture_output=True).returncode == 0, 20)
        sh("mount", "-o", "loop", self.image, self.root)


def copy_out(*dirs):
    """Copies directories as backup software would. Returns a function that copies them back."""
    import tempfile

    import rig

    keep = tempfile.mkdtemp(dir=rig.TMP)
    # A running node may remove a file that cp has listed. A backup then starts again.
    for tries_left in reversed(range(5)):
        try:
            sh("cp", "-a", *dirs, keep)
            break
        except subprocess.CalledProcessError:
            if tries_left == 0:
                raise
            keep = tempfile.mkdtemp(dir=rig.TMP)

    def put_back():
        for d in dirs:
            shutil.rmtree(d)
            sh("cp", "-a", f"{keep}/{os.path.basename(d)}", d)

    return put_back


def put(node, key, value):
    version = node.call("COMMIT", "PUT", key, value)
    assert isinstance(version, int), version
    return version


def read(node, key, seconds=6):
    """The node's first answer that is no error, or else its last error."""
    end = time.time() + seconds
    while not isinstance(reply := node.call("READ", key, timeout=5), list) and time.time() < end:
        time.sleep(0.02)
    return reply


def version_and_epoch(node, key):
    """Of a read, as a client keeps them to give to ATLEAST."""
    import rig

    client = rig.Client(node.port)
    assert isinstance(client("READ", key), list)
    return client("LASTREAD", "EPOCH")


def refuses_to_go_below(node, least, key):
    return not isinstance(node.call("ATLEAST", *least, "BLOCK", 0, "READ", key), list)


def promote(node, *args):
    import rig

    node.stop()
    return node.tool("promote", "--key-file", f"{rig.TMP}/primary.key", "--force", "--patience", "3s", *args)


def start_group(nodes, *args, links=()):
    """Starts an etcd and makes the nodes a group. Returns a function that finds its primary."""
    import atexit

    import rig

    url, peer = (f"http://127.0.0.1:{rig.free_port()}" for _ in range(2))
    etcd = subprocess.Popen(
        [
            "etcd",
            "--name=e",
            f"--data-dir={rig.TMP}/etcd",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            f"--listen-peer-urls={peer}",
            f"--initial-advertise-peer-urls={peer}",
            f"--initial-cluster=e={peer}",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(etcd.kill)
    group = ["--etcd", url, "--group", "g", *args]
    nodes[0].init().primary(*group)
    for node in nodes[1:]:
        advertise = [word for link in links if link.node is node for word in ("--advertise", link.addr)]
        node.primary(*group, *advertise, "--key-file", f"{rig.TMP}/primary.key")
    assert rig.until(lambda: all(m.status().get("group", {}).get("members") == len(nodes) for m in nodes), 40)
    return lambda seconds: rig.until(
        lambda: next((m for m in nodes if m.call("ROLE", timeout=2)[0] == b"master"), None), seconds
    )
