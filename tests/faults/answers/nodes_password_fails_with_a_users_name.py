"""The node's password is to work as Basic credentials with any name. Here the name is that of one of its
users.
CONTROL=1 gives a name that no user has.
"""
import base64
import http.client
from pathlib import Path

from faults import CONTROL
from rig import TMP, Node, finish, free_port, until

Path(TMP, "password").write_text("the-nodes-password\n")
Path(TMP, "users").write_text("user admin on >the-users-password ~* +@read\n")
node, port = Node("p").init(), free_port()
node.args = [
    "primary",
    "--http",
    f"127.0.0.1:{port}",
    "--password-file",
    f"{TMP}/password",
    "--users-file",
    f"{TMP}/users",
]
node.start(wait=0)
assert until(lambda: node.call("AUTH", "the-nodes-password") == b"OK", 20)
credentials = base64.b64encode(b"%s:the-nodes-password" % (b"anybody" if CONTROL else b"admin")).decode()
client = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
client.request("GET", "/v1/status", headers={"Authorization": f"Basic {credentials}"})
status = client.getresponse().status
finish(status == 200, f"it answers {status}")
