"""Machines that were made from a disk image of a member."""
import os

from faults import CONTROL, sh
from pair_rig import Site
from pair_stories import lose_the_primary, reunite_standbys
from rig import BIN, finish, until


def take_clone(node):
    """Copies a node's disk block by block. Returns `boot(is_clone, name)`, which runs either in its place."""
    disk = node.disk

    def boot(is_clone, name):
        node.stop()
        if os.path.ismount(disk.root):
            sh("umount", disk.root)
        sh("mount", "-o", "loop", disk.image + ".clone" * is_clone, disk.root)
        node.name = name
        return node.start()

    node.stop()
    sh("umount", disk.root)
    sh("cp", "--sparse=always", disk.image, f"{disk.image}.clone")
    boot(False, node.name)
    return boot


def copy_beside(site, original, name):
    """A node that sees copies of a stopped one's directories at the same paths, so both can run."""
    copy = site.node(name)
    sh("cp", "-a", original.dir, copy.dir)
    sh("cp", "-a", original.state, copy.state)
    mounts = f"mount --bind {copy.dir} {original.dir} && mount --bind {copy.state} {original.state}"
    copy.program = ["unshare", "-m", "sh", "-c", f'{mounts} && exec "$@"', "sh", BIN]
    copy.dir, copy.state = original.dir, original.state
    return copy


def twins_take_turns(suffix, before_the_cut=(), after_the_cut=(), clone_confirms=False):
    """One twin of a standby confirms commits, and goes. The primary is lost, and the other twin starts. This
    happens in a pair, and in a group of three whose other standby is cut off from those commits.

    The clone's name ends in `suffix`. The two lists say which twin runs in turn before those commits, with
    True for the clone. With CONTROL=1 the same twin starts again.
    """
    for size in 2, 3:
        site = Site(size, on_disks=[size], spoiled=True)
        boot, name = take_clone(site.last), site.last.name
        assert site.whole()

        def take_turns(turns):
            for is_clone in turns:
                boot(is_clone, name + suffix * is_clone)
                site.goes_on(site.first)

        take_turns(before_the_cut)
        assert site.whole()
        if size == 3:
            site.wiring.cut(site.standby)
            if after_the_cut:
                assert until(lambda: "away" in [row["seat"] for row in site.first.status()["members"]], 30)
        take_turns(after_the_cut)
        site.commit(site.first, 20)
        site.last.kill()
        reunite_standbys(site)
        is_clone = clone_confirms == CONTROL
        boot(is_clone, name + suffix * is_clone)
        lose_the_primary(site)
        site.close()
    finish(True, "no acknowledged commit was lost")
