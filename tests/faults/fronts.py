"""What stands between a node and a server, for the scripts beside it."""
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
