"""Given to `bench convoy --wrap`. It starts each node unchanged, and puts a proxy before the client port of
the node named FRONT_NODE. The proxy makes the fault FRONT_FAULT, and notes each time that it does.
"""
import os
import re
import socket
import socketserver
import subprocess
import sys
import tempfile


def convoy(node, fault, *more):
    """Returns the benchmark's exit code and output, and how many replies had the fault."""
    import rig

    folder = tempfile.mkdtemp(dir=rig.TMP)
    open(f"{folder}/faults", "w").close()
    words = (
        "bench convoy --workload voyages --size-mb 4 --rate 1000 --followers 2 --returning 1 --at-sea 2"
        " --seconds 3 --hold 3 --link fast"
    )
    done = subprocess.run(
        [
            rig.BIN,
            *words.split(),
            *more,
            "--dir",
            folder,
            "--binary",
            rig.BIN,
            "--wrap",
            f"{sys.executable},{os.path.abspath(__file__)}",
        ],
        env=os.environ | {"FRONT_NODE": node, "FRONT_FAULT": fault, "FRONT_FOLDER": folder},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    return done.returncode, done.stdout, os.path.getsize(f"{folder}/faults")


def verdict(output):
    return (re.search(r"\d+ checked, \d+ wrong", output) or ["no verdict on answers"])[0]


def message(file):
    line = file.readline()
    if not line:
        raise ConnectionError
    if line[:1] == b"$" and int(line[1:]) >= 0:
        return line + file.read(int(line[1:]) + 2)
    return line + b"".join(message(file) for _ in range(int(line[1:]))) if line[:1] == b"*" else line


def with_fault(fault, request, reply):
    verb, parts = request.split(b"\r\n")[2], reply.split(b"\r\n", 3)
    if reply[:1] != b"*":
        return reply
    if fault == "value" and verb == b"READ" and not reply.endswith((b"$-1\r\n", b"$0\r\n\r\n")):
        return reply[:-3] + bytes([reply[-3] ^ 1]) + b"\r\n"
    if fault == "outside" and verb == b"READ":
        return b"-OUTSIDE that key is outside this follower's slice\r\n"
    if fault == "no_values" and verb == b"READ":
        return b"\r\n".join(parts[:3]) + b"\r\n*0\r\n"
    if fault == "range" and verb == b"RANGE":
        return b"\r\n".join(parts[:3]) + b"\r\n*0\r\n:0\r\n"
    if fault in ("back", "back_with_another_id") and verb == b"WAITVERSION" and int(parts[1][1:]) % 10 == 0:
        return b"\r\n".join([parts[0], b":1", parts[2] if fault == "back" else b":7", parts[3]])
    return reply


class Proxy(socketserver.StreamRequestHandler):
    def handle(self):
        fault, folder = os.environ["FRONT_FAULT"], os.environ["FRONT_FOLDER"]
        try:
            node = socket.create_connection(self.server.node)
            replies = node.makefile("rb")
            while True:
                node.sendall(request := message(self.rfile))
                reply = message(replies)
                changed = with_fault(fault, request, reply)
                commits = fault == "another_client" and b"RANGE\r\n$6\r\nports/" in request
                if commits:
                    with socket.create_connection(
                        ("127.0.0.1", int(open(f"{folder}/primary").read()))
                    ) as primary:
                        primary.sendall(b"*3\r\n$3\r\nSET\r\n$7\r\nv/001/x\r\n$1\r\nx\r\n")
                        primary.recv(100)
                if commits or changed != reply:
                    with open(f"{folder}/faults", "a") as notes:
                        notes.write("x")
                self.wfile.write(changed)
        except OSError:
            pass


if __name__ == "__main__":
    words = sys.argv[1:]
    at = words.index("--listen") + 1
    port = int(words[at].split(":")[1])
    if words[1] == "primary":
        open(os.environ["FRONT_FOLDER"] + "/primary", "w").write(str(port))
    if os.environ["FRONT_NODE"] in words:
        words[at] = f"127.0.0.2:{port}"
        if os.fork() == 0:
            parent = os.getppid()
            socketserver.ThreadingTCPServer.allow_reuse_address = True
            server = socketserver.ThreadingTCPServer(("127.0.0.1", port), Proxy)
            server.node, server.timeout = ("127.0.0.2", port), 0.2
            while os.getppid() == parent:
                server.handle_request()
            os._exit(0)
    os.execv(words[0], words)
