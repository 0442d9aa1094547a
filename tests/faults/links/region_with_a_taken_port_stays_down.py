"""Under `followers`, a region is given an `http` address that another program holds, and SIGHUP is sent. A
follower that refuses its new settings goes back to the earlier ones, so the region must serve again.

CONTROL=1 gives it a password file that does not exist instead.
"""
import atexit
import socket
import subprocess
import time
from pathlib import Path

from command_rig import at
from faults import CONTROL
from rig import BIN, TMP, Node, finish, free_port

p, north, port = Node("p").init().primary(), Node("north"), free_port()
taken = socket.create_server(("127.0.0.1", port))
config = Path(TMP, "followers.toml")
config.write_text(
    f'state-dir = "{north.state}"\n[[follower]]\ndir = "{north.dir}"\nlisten = "{at(north)}"\n'
    f'primary = ["{p.addr}"]\ntoken-file = "{TMP}/join.token"\n'
)
followers = subprocess.Popen([BIN, "followers", "--config", config], stderr=open(north.log, "ab"))
atexit.register(lambda: (followers.terminate(), followers.wait()))
assert north.reaches(1, 30)
time.sleep(2)

config.write_text(
    config.read_text() + (f'password-file = "{TMP}/none"\n' if CONTROL else f'http = "127.0.0.1:{port}"\n')
)
followers.send_signal(1)
time.sleep(10)
answers = 0
for _ in range(20):
    answers += isinstance(north.call("VERSION"), list)
    time.sleep(1)
restarts = Path(north.log).read_text().count("and starts again")
finish(
    answers > 10,
    f"the region answered {answers} of 20 reads from 10 s after the reload,"
    f" and was restarted {restarts} times",
)
