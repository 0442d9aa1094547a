"""etcd takes 1.2 s to answer a write, as on a busy disk, which is well within its own time limit. The
primary dies.

A standby should take over. CONTROL=1 makes that 0.5 s.
"""
import http.server
import json
import threading
import time
import urllib.request

from faults import CONTROL, put
from group_rig import Group
from rig import Node, finish, free_port


group, delay = Group(size=0), 0
real = group.etcd.url


class Slow(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        reply = (
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(real + self.path, body).read()
        )
        time.sleep(delay if self.path.endswith("txn") else 0)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(reply), reply))


front = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Slow)
front.handle_error = lambda *_: None
threading.Thread(target=front.serve_forever, daemon=True).start()
group.etcd.url = f"http://127.0.0.1:{front.server_port}"
group.enlist(Node("m1").init())
for name in ("m2", "m3"):
    group.enlist(Node(name))
assert group.whole()
put(group.primary(), "cargo", 1)
delay = 0.5 if CONTROL else 1.2
group.primary().kill()
began = time.time()
new = group.primary(60)
group.describe()
group.etcd.url = real
term = json.loads(group.etcd.ctl("get", "/tidemark/north", "--print-value-only")[1])["term"]
finish(new, f"{new.name if new else 'nobody'} leads after {time.time() - began:.1f} s, in term {term}")
