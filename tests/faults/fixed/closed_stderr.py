"""A primary started with stdout and stderr closed (>&- 2>&-) must not write its log lines over its own pages.
"""
import os

from process_rig import Client, at, primary, run, tool, until


def main():
    node = primary(preexec_fn=lambda: (os.close(1), os.close(2)))
    if node.proc.poll() is not None:
        print("refused to start")
        return node.proc.poll() == 2
    print("descriptor 2 is", os.path.basename(os.readlink(f"/proc/{node.proc.pid}/fd/2")))
    client = Client(node.port, 20)
    for batch in range(20):
        assert (
            client.call("MSET", *[x for i in range(500) for x in (f"key{batch * 500 + i:06}", "v" * 100)])
            == "+OK"
        )
    until(lambda: node.status()["store"]["unsaved_bytes"] == 0, 40)  # the first checkpoint
    print("exit code on SIGTERM:", node.stop())  # which logs one line
    spoiled = [
        f
        for d in ("db", "state")
        for f in os.listdir(at(d))
        if os.path.isfile(at(d, f)) and b"Z info " in open(at(d, f), "rb").read()
    ]
    check = tool("verify", at("db"), "--state-dir", at("state"))
    print("verify:", check.returncode, (check.stdout + check.stderr).strip()[-300:])
    node = primary()
    lost = 10000
    if node.proc.poll() is None:
        client = Client(node.port)
        lost = sum(not isinstance(client.call("READ", f"key{i:06}"), list) for i in range(10000))
    print(f"files holding log text: {spoiled}; unreadable keys: {lost} of 10000")
    return check.returncode == 0 and not spoiled and lost == 0


run(main)
