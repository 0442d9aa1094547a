"""A load balancer asks /readyz five times a second on one kept connection, of a node with no password (N12).

Every probe must be answered. CONTROL=1 asks /v1/lag instead.
"""
import http.client
import os
import time

from rig import Node, finish, free_port

port = free_port()
Node("hq").init().primary("--http", f"127.0.0.1:{port}", "--stall-timeout", "2s")
path = "/v1/lag" if os.environ.get("CONTROL") else "/readyz"
probe, failed = http.client.HTTPConnection("127.0.0.1", port, timeout=5), 0
for _ in range(50):
    try:
        probe.request("GET", path)
        response = probe.getresponse()
        response.read()
        failed += response.status != 200
    except OSError:
        failed += 1
        probe.close()
    time.sleep(0.2)
finish(failed == 0, f"{failed} of 50 probes of a healthy node failed")
