"""Runs an archiver, and looks at what it has."""
import os
import re
import time
import urllib.request

from command_rig import at, background
from faults import CONTROL
from group_rig import command, takeover
from rig import TMP, Node, free_port, until


def start_archiver(node, directory, *options, every="200ms", before=()):
    return background("archiver", "archive", at(node), directory, "--every", every, *options, before=before)


def files_of(archive):
    """Each point's file and version, in the order in which they were taken."""
    names = sorted(os.listdir(archive)) if os.path.isdir(archive) else []
    return [(name, int(m[1])) for name in names if (m := re.fullmatch(r".*-v(\d+)\.(backup|delta)", name))]


def versions_in(archive):
    return {version for _, version in files_of(archive)}


def archived(archive, version, seconds=40):
    return until(lambda: version in versions_in(archive), seconds, 0.02)


def caught_up(node, archive, seconds=40):
    """Waits until the archive has the node's version."""
    version = until(lambda: isinstance(r := node.call("VERSION"), list) and r[0], 30)
    return until(lambda: any(each >= version for each in versions_in(archive)), seconds, 0.02)


def restored(name, source, *options):
    """A follower with no link that serves that backup or point, or None if `restore` refuses."""
    node = Node(name)
    code, said = node.tool("restore", "--from", source, *options)
    print(f"$ tidemark restore\n{said}\n[exit {code}]".replace(TMP + "/", ""))
    return node.follower(Node("nobody").addr, "--cache-mb", 64) if code == 0 else None


def archive_through_a_takeover(site, source, survivor, seconds=45):
    """The archive's newest version, the first commit after the takeover, and the archive's reported age."""
    folder, port = f"{TMP}/archive", free_port()
    addresses = ",".join(f"127.0.0.1:{member.port}" for member in (source, survivor))
    background("archiver", "archive", addresses, folder, "--every", "1s", "--http", f"127.0.0.1:{port}")

    def newest():
        found = re.search(r"up to version (\d+)", command("verify", folder)[1])
        return int(found[1]) if found else 0

    before = site.commit(site.primary())
    assert until(lambda: newest() >= before, 30, 0.5)
    source.kill() if CONTROL else site.wiring.cut(source, survivor)
    time.sleep(2)
    assert until(lambda: takeover(survivor)[0] == 0, 20, 1)
    first = site.commit(survivor)
    until(lambda: site.commit(survivor) and newest() >= first, seconds, 1)
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics").read().decode()
    return newest(), first, float(re.search(r"^tidemark_archive_age_seconds (\S+)", metrics, re.M)[1])
