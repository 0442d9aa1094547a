"""Commits fill the standby's disk until they get NOSPACE. A takeover on the primary must let them go on, and
the standby must count again once it has room. CONTROL=1 stops before the disk is full.
"""
import os
import time

from faults import CONTROL, own_mounts, sh

own_mounts()
from pair_rig import Site, must

for options in [], ["--force"]:
    site = Site(on_disks=[2], disk_mb=200)
    ballast = f"{site.standby.disk.root}/ballast"
    sh("fallocate", "-l", "130M", ballast)
    while not CONTROL and isinstance(reply := site.send(site.first, 200_000), int):
        pass
    must(CONTROL or "NOSPACE" in str(reply), "the standby's disk did not fill")
    site.take_over(site.first, *options)
    for _ in range(30):
        site.commit(site.first, size=200_000)
        time.sleep(0.1)
    os.remove(ballast)
    site.finish() if options else site.close()
