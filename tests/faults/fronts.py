"""What stands between a node and a server, for the scripts beside it."""
import contextlib
import select
import socket
import socketserver
import threading

from rig import free_port


def front(target=None, admit=lambda first_bytes: True, at=None):
    """Forwards connections to the host:port `target`, or is an HTTP proxy without one. Returns its address.

    `admit` may take its time over each connection, and closes it by returning False.
    """

    class Forward(socketserver.BaseRequestHandler):
        def handle(self):
            near = self.request
            if not admit(first := near.recv(1 << 16)):
                return
            with socket.create_connection((target or first.split()[1].decode()).split(":")) as far:
                far.sendall(first) if target else near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    (far if source is near else near).sendall(data)

    server = socketserver.ThreadingTCPServer(at or ("127.0.0.1", free_port()), Forward)
    server.daemon_threads, server.handle_error = True, lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return "%s:%d" % server.server_address


class Cable:
    """A way to a port that can be cut and mended."""

    def __init__(self, port):
        self.port, self.up, self.sockets = port, True, []
        self.server = socket.create_server(("127.0.0.1", free_port()))
        self.addr = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                if not self.up:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            for pair in ((near, far), (far, near)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, target):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and self.up:
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.up = False
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)
