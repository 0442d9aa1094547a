"""The standby is cut off and runs on, while a clone of it takes its seat and confirms commits. If it has
heard the primary since, it must refuse a takeover. Otherwise it cannot know, and becomes a second primary.
The first must then say so and keep those commits, and go on with the clone once the original is stopped.
CONTROL=1 starts no clone, and then the takeover must lose nothing.
"""
from faults import CONTROL, own_mounts

own_mounts()
from clone_rig import take_clone
from group_rig import takeover
from pair_rig import Site, must
from rig import BIN, finish, until

for hears_first in True, False:
    site = Site(on_disks=[2], spoiled=True)
    take_clone(site.standby)
    clone, disk = site.node("clone"), site.standby.disk
    mount = f'mount -o loop {disk.image}.clone {disk.root} && exec "$@"'
    clone.program = ["unshare", "-m", "sh", "-c", mount, "sh", BIN]
    clone.name, clone.dir, clone.state = site.standby.name, site.standby.dir, site.standby.state
    site.mend()
    site.wiring.cut(site.standby)
    if CONTROL:
        site.take_over(site.standby)
        site.close()
        continue
    site.stand_in(clone, site.standby)
    site.goes_on(site.first)
    site.commit(site.first, 20)
    if hears_first:
        site.wiring.reset(), site.wiring.heal()
        assert until(lambda: "refuses this member" in site.standby.status()["state_reason"], 30)
        site.wiring.cut(site.standby)
    code, said = takeover(site.standby)
    must(code == 6 or (code == 0 and not hears_first), f"takeover exits {code}: {said}")
    print(f"takeover exits {code}: {said}")
    site.goes_on(site.first)
    site.wiring.heal()
    if code == 0:
        told = until(lambda: "commits that the primary lacks" in site.first.status()["state_reason"], 30)
        must(told, f"of the other primary, the first says: {site.first.status()['state_reason']}")
    site.standby.kill()
    site.members[1] = clone
    site.close()
finish(True, "the pair kept every commit that it had acknowledged")
