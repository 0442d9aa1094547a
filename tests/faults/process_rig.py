"""As rig.py, for the scripts that change how a process is started."""
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time

BIN = os.path.abspath(os.environ.get("TIDEMARK", "build/tidemark"))
TMP = tempfile.mkdtemp(prefix="tidemark-repro-")
PROCS, TAKEN = [], set()


def at(*parts):
    return os.path.join(TMP, *parts)


def free_port():
    while True:
        port = random.randrange(23000, 24000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        if port not in TAKEN:
            TAKEN.add(port)
            return port


def tool(*args, **kw):
    return subprocess.run(
        [BIN, *map(str, args)], capture_output=True, text=True, timeout=kw.pop("timeout", 50), **kw
    )


def until(check, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            if check():
                return True
        except OSError:
            pass
        time.sleep(0.05)
    return False


class Client:
    def __init__(self, port, timeout=5, host="127.0.0.1"):
        self.sock = socket.create_connection((host, port), timeout)
        self.file = self.sock.makefile("rb")

    def call(self, *args):
        args = [a if isinstance(a, bytes) else str(a).encode() for a in args]
        self.sock.sendall(b"*%d\r\n" % len(args) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in args))
        return self.reply()

    def reply(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b":":
            return int(rest)
        if kind == b"$":
            return None if rest == b"-1" else self.file.read(int(rest) + 2)[:-2]
        if kind == b"*":
            return [self.reply() for _ in range(int(rest))]
        return line[:-2].decode()


class Node:
    def __init__(self, role, name, *options, state=None, port=None, prefix=(), wait=True, **popen):
        self.port, self.log = port or free_port(), at(name.replace("/", "_") + ".log")
        popen.setdefault("stderr", open(self.log, "ab"))
        command = [
            *prefix,
            BIN,
            role,
            at(name),
            "--state-dir",
            at(state or "state"),
            "--listen",
            f"127.0.0.1:{self.port}",
        ]
        self.proc = subprocess.Popen(command + [str(o) for o in options], **popen)
        PROCS.append(self.proc)
        if wait:
            until(lambda: self.proc.poll() is not None or self.status(), 15)

    def call(self, *args, timeout=5):
        client = Client(self.port, timeout)
        try:
            return client.call(*args)
        finally:
            client.file.close()
            client.sock.close()

    def status(self):
        return json.loads(self.call("STATUS", "FLEET"))

    def reaches(self, state, seconds=15):
        return until(lambda: self.status()["state"] == state, seconds)

    def text(self):
        return open(self.log, errors="replace").read()

    def stop(self, sig=signal.SIGTERM):
        self.proc.send_signal(sig)
        return self.proc.wait(20)


def primary(*options, name="db", fleet=None, **kw):
    if not os.path.exists(at(name)):
        made = tool("init", at(name), "--state-dir", at(kw.get("state") or "state"))
        assert made.returncode == 0, made.stderr
    fleet = fleet or f"127.0.0.1:{free_port()}"
    node = Node("primary", name, "--fleet-listen", fleet, *options, **kw)
    node.fleet = fleet
    return node


def follower(name, address, *options, **kw):
    return Node(
        "follower", name, "--primary", address, "--token-file", at("db", "join.token"), *options, **kw
    )


def run(main):
    try:
        good = main()
    finally:
        for proc in PROCS:
            proc.kill()
            proc.wait()
        shutil.rmtree(TMP, ignore_errors=True)
    sys.exit(0 if good else 1)
