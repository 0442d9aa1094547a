"""An import puts jobs with "if_absent". Its commit is made, but the reply is lost, and the import fails.
Workers take the jobs, and delete them with acknowledged commits. `--resume` promises that no commit "is made
twice", so it must not bring them back, or else must refuse.
CONTROL=1 leaves the conditions out.
"""
import contextlib
import json
import socket
import threading
from pathlib import Path

from command_rig import commit, run, values
from faults import CONTROL
from rig import TMP, Node, finish, free_port, until

CONDITION = {} if CONTROL else {"if_absent": True}
TEXT = "".join(json.dumps({"key": f"job/{n:04}", "value": "to do"} | CONDITION) + "\n" for n in range(100))
primary = Node("primary").init().primary()
front, deaf = socket.create_server(("127.0.0.1", port := free_port())), threading.Event()
first_run = True


def pump(source, sink, inward):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if inward and first_run and b"job/" in data:
                deaf.set()
            if inward or not deaf.is_set():
                sink.sendall(data)


def serve():
    while True:
        near, far = front.accept()[0], socket.create_connection(("127.0.0.1", primary.port))
        for ends in (near, far, True), (far, near, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
Path(TMP, "jobs.jsonl").write_text(TEXT)
words = ["import", f"127.0.0.1:{port}", f"{TMP}/jobs.jsonl", "--state-dir", f"{TMP}/notes"]
assert run(*words, "--timeout", "3s")[0] != 0
assert until(lambda: len(values(primary, "job/")) == 100, 10)
commit(primary, "DELRANGE", "job/", "job0")
first_run = False
deaf.clear()
code, said = run(*words, "--resume")
back = len(values(primary, "job/"))
finish(back == 0, f"the resume exits {code}, and {back} of 100 finished jobs are back: {said}")
