"""A follower on another machine, which was set up from a disk image of a stopped one."""
import os
import subprocess

from faults import CONTROL, sh
from rig import BIN, TMP


def take_image(original):
    """Returns a function that starts a node from it. With CONTROL=1 it lacks the state directory."""
    os.mkdir(machine := f"{TMP}/machine")
    sh("cp", "-a", original.dir, *[original.state] * (not CONTROL), f"{TMP}/join.token", machine)

    def boot(node, primary):
        # Another machine has the image's paths. Here they are in a mount namespace.
        words = ["unshare", "-m", "sh", "-c", f'mount --bind {machine} {TMP} && exec "$@"', "sh"]
        words += [BIN, "follower", original.dir, "--state-dir", original.state, "--name", node.name]
        words += ["--listen", f"127.0.0.1:{node.port}", "--fleet-listen", node.addr]
        words += ["--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
        with open(node.log, "ab") as log:
            node.proc = subprocess.Popen(words, stdout=log, stderr=log)

    return boot
