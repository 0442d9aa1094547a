"""The standby's disk is full when the primary dies, and `takeover` is tried. If that fails, it must blame the
disk and not advise --force. With room again it must pass. CONTROL=1 leaves the disk its room.
"""
from faults import CONTROL, own_mounts

own_mounts()
from group_rig import takeover
from pair_rig import Site, fill, must
from rig import until

site = Site(on_disks=[2], disk_mb=64)
site.follower("depot")
site.commit(site.first, 20, 100_000)
site.first.kill()
if not CONTROL:
    give_room = fill(site.standby.disk)
    code, said = takeover(site.standby)
    print(f"takeover exits {code}: {said}")
    must(
        code == 0 or ("--force" not in said and any(word in said for word in ("space", "full", "room"))), said
    )
    give_room()
    until(lambda: site.standby.status().get("state") != "no_space", 20)
site.take_over(site.standby)
site.finish()
