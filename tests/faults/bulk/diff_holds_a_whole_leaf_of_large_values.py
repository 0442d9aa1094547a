"""diff needs no room for the backup's data. Here it compares a range of one small key, in a database that
also has 60 values of 16 MiB, under a limit of 768 MiB on its data. verify reads the same backup within that
limit.

CONTROL=1 stores the same amount in values of 1 MiB.
"""
import os
import resource
import subprocess

from rig import BIN, TMP, Client, Node, finish

primary = Node("primary").init().primary("--cache-mb", "64")
address, client = f"127.0.0.1:{primary.port}", Client(primary.port, 100)
megabytes = 1 if os.environ.get("CONTROL") else 16
for n in range(960 // megabytes):
    client("SET", b"scan/%04d" % n, b"%08d" % n * (megabytes << 17))
client("SET", "tariff/1", "10")
assert subprocess.run([BIN, "backup", address, f"{TMP}/b"]).returncode == 0


def limit():
    return resource.setrlimit(resource.RLIMIT_DATA, (768 << 20, 768 << 20))


assert subprocess.run([BIN, "verify", f"{TMP}/b"], preexec_fn=limit).returncode == 0
done = subprocess.run(
    [BIN, "diff", address, f"{TMP}/b", "--start", "tariff/", "--end", "tariff0"],
    preexec_fn=limit,
    capture_output=True,
    text=True,
)
finish(done.returncode == 0, f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}")
