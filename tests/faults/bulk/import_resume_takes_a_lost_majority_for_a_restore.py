"""import --resume on a group's primary that has just lost its majority must exit with 6 (the node's state) or
1, and must not claim that the earlier records are gone: they are all there. Needs etcd on PATH.

CONTROL=1 kills only one of the two standbys.
"""
import os
import subprocess
import time

from rig import BIN, TMP, Err, Node, finish, until

etcd = Node("etcd")
client_url, peer_url = f"http://127.0.0.1:{etcd.port}", f"http://{etcd.addr}"
etcd.proc = subprocess.Popen(
    [
        "etcd",
        "--data-dir",
        etcd.dir,
        "--listen-client-urls",
        client_url,
        "--advertise-client-urls",
        client_url,
        "--listen-peer-urls",
        peer_url,
        "--initial-advertise-peer-urls",
        peer_url,
        "--initial-cluster",
        f"default={peer_url}",
    ],
    stderr=subprocess.DEVNULL,
)
group = ["--etcd", client_url, "--group", "north"]
members = [Node("m0").init().primary(*group)]
members += [Node(name).primary(*group, "--key-file", f"{TMP}/primary.key") for name in ("m1", "m2")]
assert all(member.reaches(1, 30) for member in members)
time.sleep(4)
primary = next(member for member in members if member.call("ROLE")[0] == b"master")

command = [BIN, "import", f"127.0.0.1:{primary.port}", "-", "--state-dir", f"{TMP}/notes"]
good = '{"key":"ship/1","value":"Aurora"}\n'
assert subprocess.run(command, input=good + "a bad line\n", text=True).returncode == 2
for standby in [member for member in members if member is not primary][
    : 1 if os.environ.get("CONTROL") else 2
]:
    standby.kill()
until(lambda: isinstance(primary.call("VERSION"), Err), 2)
done = subprocess.run(
    [*command, "--resume"], input=good + '{"key":"ship/2","value":"Boreas"}\n', text=True, capture_output=True
)
finish(
    done.returncode != 2 and "without --resume" not in done.stderr,
    f"exit {done.returncode}: {done.stderr.strip()}",
)
