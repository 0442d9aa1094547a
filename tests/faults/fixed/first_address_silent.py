"""The primary's name has two addresses and the first drops packets. The follower must try the second.

Runs itself in new user, mount and network namespaces (unshare, ip), so that it has its own /etc/hosts and
loopback.
"""
import os
import socket
import subprocess
import sys
import time

from process_rig import at, follower, free_port, primary, run


def main():
    if "INSIDE" not in os.environ:
        return (
            subprocess.run(
                ["unshare", "-rnm", sys.executable, __file__], env=dict(os.environ, INSIDE="1")
            ).returncode
            == 0
        )
    with open(at("hosts"), "w") as hosts:
        hosts.write("127.0.0.1 localhost\n::1 hq.test\n127.0.0.3 hq.test\n")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", at("hosts"), "/etc/hosts"], check=True)
    port = free_port()
    deaf = socket.socket(socket.AF_INET6)  # with its backlog full, the kernel ignores further SYNs
    deaf.bind(("::1", port))
    deaf.listen(0)
    waiting = [socket.socket(socket.AF_INET6) for _ in range(3)]
    for sock in waiting:
        sock.setblocking(False)
        sock.connect_ex(("::1", port))
    primary(fleet=f"127.0.0.3:{port}")
    print("hq.test is", [a[4][0] for a in socket.getaddrinfo("hq.test", port, type=socket.SOCK_STREAM)])
    start = time.monotonic()
    copy = follower("copy", f"hq.test:{port}")
    good = copy.reaches("in_step", 50)
    print(copy.status()["state_reason"])
    print(f"in step: {good}, after {time.monotonic() - start:.1f} s")
    return good


run(main)
