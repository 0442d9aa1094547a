"""Starts nodes on loopback for the scripts beside it, and cleans up after them."""
import atexit
import errno
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

BIN = os.path.abspath(os.environ.get("TIDEMARK", "build/tidemark"))
TMP = tempfile.mkdtemp(prefix="tm-")
PORTS = list(range(*map(int, os.environ.get("TIDEMARK_PORTS", "22000-23000").split("-"))))
random.SystemRandom().shuffle(PORTS)
NODES, OWNER = [], os.getpid()
exit_code = None


@atexit.register
def cleanup():
    if os.getpid() == OWNER:
        for node in NODES:
            node.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(TMP, ignore_errors=True)
    # This handler runs last. Python can crash if it takes itself apart while the rigs' threads still run.
    if exit_code is not None:
        sys.stdout.flush()
        os._exit(exit_code)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def free_port():
    while True:
        port = PORTS.pop()
        with socket.socket() as s:
            try:
                s.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


class Err(str):
    """An error reply."""


CLOSED_UNANSWERED = ["DOWN closed"]
CLOSED_UNANSWERED += [f"DOWN {OSError(code, os.strerror(code))}" for code in (errno.ECONNRESET, errno.EPIPE)]


def encode(words):
    words = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%b\r\n" % (len(w), w) for w in words)


class Grants:
    """What the script has done to tokens and slices, by command or by Node.call().

    After a promotion or a restore, the manual has the operator repeat such changes and run `token confirm`.
    Node.start() takes that step if there is nothing to repeat. Otherwise it is the script's to take.
    """

    slices, restored, to_repeat = set(), set(), False

    @classmethod
    def note(cls, words):
        cls.restored |= {str(path) for verb, path in zip(words, words[1:]) if verb in ("restore", "promote")}
        words = [word.lower() for word in words if isinstance(word, str)]
        for kind, verb, name in zip(words, words[1:], words[2:]):
            cls.to_repeat |= (kind, verb) in (("token", "revoke"), ("slice", "remove"))
            if (kind, verb) == ("slice", "set"):
                cls.to_repeat |= name in cls.slices
                cls.slices.add(name)


sys.addaudithook(lambda event, details: event == "subprocess.Popen" and Grants.note(details[1]))


class Client:
    def __init__(self, port, timeout=30):
        self.sock = socket.create_connection(("127.0.0.1", port), timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.sock.makefile("rb", 1 << 16)

    def send(self, *words):
        self.sock.sendall(encode(words))

    def __call__(self, *words):
        self.send(*words)
        return self.reply()

    def reply(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            if int(rest) < 0:
                return None
            data = self.file.read(int(rest) + 2)
            if len(data) < int(rest) + 2:
                raise ConnectionError("closed")
            return data[:-2]
        if kind == b"*":
            return [self.reply() for _ in range(int(rest))]
        return int(rest) if kind == b":" else Err(rest.decode(errors="replace")) if kind == b"-" else rest

    def close(self):
        self.file.close()
        self.sock.close()


def until(test, seconds, step=0.05):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(step)
    return result


class Node:
    def __init__(self, name, root=TMP):
        self.name, self.dir, self.state = name, f"{root}/{name}", f"{root}/{name}.state"
        self.log, self.port, self.fleet, self.proc = f"{TMP}/{name}.log", free_port(), free_port(), None
        self.addr = f"127.0.0.1:{self.fleet}"
        self.program, self.relays = [], True  # words in place of BIN, and whether it has a fleet port
        NODES.append(self)

    def tool(self, command, *args):
        done = subprocess.run(
            [*(self.program or [BIN]), command, self.dir, "--state-dir", self.state, *map(str, args)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return done.returncode, done.stdout.strip()

    def init(self, *args):
        assert self.tool("init", *args)[0] == 0
        for name in ("join.token", "primary.key"):
            shutil.copy(f"{self.dir}/{name}", TMP)
        return self

    def primary(self, *args):
        self.args = ["primary", *args]
        return self.start()

    def follower(self, primary, *args):
        self.args = ["follower", "--primary", primary, "--token-file", f"{TMP}/join.token", *args]
        return self.start()

    def start(self, wait=60):
        with open(self.log, "ab") as log:
            self.proc = subprocess.Popen(
                [
                    *(self.program or [BIN]),
                    self.args[0],
                    self.dir,
                    "--state-dir",
                    self.state,
                    "--name",
                    self.name,
                    "--listen",
                    f"127.0.0.1:{self.port}",
                    *["--fleet-listen", self.addr] * self.relays,
                    *map(str, self.args[1:]),
                ],
                stdout=log,
                stderr=log,
            )
        if wait:
            status = until(lambda: self.proc.poll() is not None or self.status(), wait, 0.02)
            held = isinstance(status, dict) and status.get("tokens_held") and status["role"] != "follower"
            if held and str(self.dir) in Grants.restored and not Grants.to_repeat:
                threading.Thread(target=self._confirm_once_serving, args=[self.proc], daemon=True).start()
        return self

    def _confirm_once_serving(self, process):
        until(lambda: process.poll() is not None or self.call("TOKEN", "CONFIRM") == b"OK", 120, 0.2)
        if process.poll() is None:
            Grants.restored.discard(str(self.dir))

    def kill(self, sig=signal.SIGKILL):
        if self.proc and self.proc.poll() is None:
            self.proc.send_signal(sig)
        return self.proc and self.proc.wait()

    def stop(self):
        return self.kill(signal.SIGTERM)

    def call(self, *words, timeout=30):
        Grants.note(words[:3])
        reply = self._call_once(words, timeout)
        # A former primary refuses a read on a connection that was open when it stepped down, or 2 s later.
        # Each call has a connection of its own, so it meets those moments only by chance.
        if reply == "LOADING this member has stopped being the primary; connect again":
            return self._call_once(words, timeout)
        return reply

    def _call_once(self, words, timeout):
        try:
            client = Client(self.port, timeout)
            try:
                return client(*words)
            finally:
                client.close()
        except OSError as error:
            return Err(f"DOWN {error}")

    def status(self):
        reply = self.call("STATUS", timeout=5)
        # A member closes its clients' connections as it stops being the primary, and they connect again.
        if "--group" in getattr(self, "args", ()) and reply in CLOSED_UNANSWERED:
            reply = self.call("STATUS", timeout=5)
        return {} if isinstance(reply, Err) else json.loads(reply)

    def reaches(self, version, seconds):
        return until(
            lambda: isinstance(r := self.call("VERSION", timeout=5), list) and r[0] >= version, seconds
        )

    def tail(self, lines=3):
        return "".join(open(self.log, errors="replace").readlines()[-lines:]).rstrip()

    def rss_mb(self, field="VmRSS"):
        return next(
            int(x.split()[1]) >> 10 for x in open(f"/proc/{self.proc.pid}/status") if x.startswith(field)
        )

    def disk_mb(self):
        return int(subprocess.run(["du", "-sm", self.dir], capture_output=True, text=True).stdout.split()[0])


def show_logs():
    """They go with the scratch folder, and a rare failure may not come again."""
    for path in sorted({node.log for node in NODES}):
        if os.path.isfile(path):
            print(f"--- {os.path.basename(path)}\n{open(path, errors='replace').read()[-3000:]}")
    print("exit codes:", {node.name: node.proc.poll() for node in NODES if node.proc})


sys.excepthook = lambda *error: (show_logs(), sys.__excepthook__(*error))


def finish(right, figure):
    global exit_code
    if not right:
        show_logs()
    print(("RIGHT: " if right else "WRONG: ") + figure)
    exit_code = 0 if right else 1
    sys.exit(exit_code)
