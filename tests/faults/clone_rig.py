"""Two machines that were made from one disk image, and are never connected together."""
import time

from faults import CONTROL, Disk, Link, promote, put, sh
from rig import Node, finish


def clone_answers_for_its_twin(names, promoted="standby", seen_last=0):
    """The first twin alone confirms a commit, and goes to sea. The primary is lost, the second twin starts,
    and a node is promoted without --force. When the standby is cut off, the primary has last heard from the
    twin `seen_last`. With CONTROL=1 the standby is promoted, and the second twin stays off.
    """
    primary = Node("primary").init().primary("--sync-followers", 1)
    link = Link(primary)
    standby = Node("standby").follower(link.addr)
    disk = Disk("machine", 100)
    twin = Node(names[0], disk.root)
    images = [disk.image, f"{disk.image}.clone"]

    def boot(number):
        twin.stop()
        sh("umount", disk.root)
        sh("mount", "-o", "loop", images[number], disk.root)
        twin.name = names[number]
        return twin.follower(f"{primary.addr},{standby.addr}")

    assert boot(0).reaches(put(primary, "cargo", "none"), 20)
    time.sleep(2), twin.stop()
    sh("umount", disk.root), sh("cp", *images), sh("mount", "-o", "loop", disk.image, disk.root)
    assert boot(seen_last).reaches(put(primary, "cargo", "ordered"), 20)
    time.sleep(3)
    link.cut = True
    boot(0)
    version = primary.call("COMMIT", "PUT", "cargo", "aboard", timeout=6)
    twin.stop(), primary.kill()
    if not CONTROL:
        boot(1)
    time.sleep(5)
    code, said = promote(standby if CONTROL or promoted == "standby" else twin)
    print(said)
    finish(
        code == 6 or (code == 0 and not isinstance(version, int)),
        f"the commit that only the first twin has got {version}, and promote exits {code}",
    )
