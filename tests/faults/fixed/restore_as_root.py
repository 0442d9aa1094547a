"""`restore` run by root in a service user's directory must refuse, warn, or leave a node that starts. Needs
root.
"""
import os

from process_rig import TMP, at, primary, run, tool


def main():
    assert os.geteuid() == 0, "run as root"
    os.chmod(TMP, 0o777)
    user = dict(user=65534, group=65534)
    assert tool("init", at("db"), "--state-dir", at("state"), **user).returncode == 0
    node = primary(**user)
    tool("backup", f"127.0.0.1:{node.port}", at("backup"))
    node.stop()
    done = tool("restore", at("db"), "--state-dir", at("state"), "--from", at("backup"))
    node = primary(**user)
    warned = "warning" in done.stderr
    print(node.text().splitlines()[-1])
    print(
        f"restore exit code {done.returncode}, warned: {warned}; the primary's exit code: {node.proc.poll()}"
    )
    return warned or node.proc.poll() is None


run(main)
