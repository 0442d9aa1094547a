"""A follower's link of limited speed, which can drop, go down or fall silent."""
import contextlib
import socket
import threading
import time

from rig import free_port, until


class ThinLink:
    """Forwards a port to a node's fleet port, at `rate` bytes a second toward the follower and `rate_back`
    from it, or at full speed for 0. `carried` counts the bytes that have gone to the follower.

    While `down` it closes each new call. While `silent` it carries nothing and closes nothing.
    """

    def __init__(self, node, rate=0, rate_back=0, buffer=1 << 15):
        self.node, self.rate, self.rate_back, self.buffer = node, rate, rate_back, buffer
        self.carrying = threading.Event()
        self.down, self.silent, self.allowance = False, False, None
        self.carried, self.ends, self.free_at, port = 0, [], {True: 0, False: 0}, free_port()
        self.addr, self.server = f"127.0.0.1:{port}", socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    @property
    def silent(self):
        return not self.carrying.is_set()

    @silent.setter
    def silent(self, silent):
        self.carrying.clear() if silent else self.carrying.set()

    def serve(self):
        while True:
            near, far = self.server.accept()[0], socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, self.buffer)
            if self.down or self.allowance == 0 or far.connect_ex(("127.0.0.1", self.node.fleet)):
                near.close(), far.close()
                continue
            self.ends += [near, far]
            for way in ((near, far, False), (far, near, True)):
                way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=way, daemon=True).start()

    def speed(self, outward):
        return (self.rate if outward else self.rate_back) or float("inf")

    def pump(self, source, sink, outward):
        with contextlib.suppress(OSError):
            while data := source.recv(int(min(1 << 16, max(128, self.speed(outward) / 20)))):
                self.wait_out_silence()
                self.free_at[outward] = max(self.free_at[outward], time.time() - 0.1) + len(
                    data
                ) / self.speed(outward)
                time.sleep(max(0, self.free_at[outward] - time.time()))
                if outward and self.allowance is not None:
                    data = data[: self.allowance]
                    self.allowance -= len(data)
                self.carried += len(data) * outward
                sink.sendall(data)
                if outward and self.allowance == 0:
                    time.sleep(0.5)
                    break
        self.wait_out_silence()
        self.drop([source, sink])

    def wait_out_silence(self):
        self.carrying.wait()

    def drop(self, ends=None):
        """Closes the connections that it has. New ones work."""
        for end in ends or list(self.ends):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def cut(self):
        """Until the next contact."""
        self.allowance = 0
        self.drop()

    def contact(self, size, done):
        """Lets that many bytes come down, and cuts the link again. Returns whether `done` holds."""
        self.allowance = size
        until(lambda: self.allowance == 0 or done(), 30)
        return until(done, 2)
