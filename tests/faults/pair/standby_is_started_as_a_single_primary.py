"""The standby is stopped, commits are sent, and the primary dies. While a depot is paused, the standby is
given the key and started under another name with no --group. It must take no commit, and spoil nothing: as a
member again it must take over with all that was acknowledged. CONTROL=1 leaves out that start.
"""
import shutil
import signal

from faults import CONTROL
from pair_rig import Site, must
from rig import TMP

site = Site()
depot = site.follower("depot")
site.standby.stop()
site.offer(site.first)
site.first.kill()
depot.proc.send_signal(signal.SIGSTOP)
if not CONTROL:
    shutil.copy(f"{TMP}/primary.key", site.standby.dir)
    site.standby.name = "heir"
    must(not site.offer(site.standby.primary(), 2), "a member's directory ran as a single primary")
    site.standby.name = "m2"
site.take_over(site.enlist(site.standby), "--force")
depot.proc.send_signal(signal.SIGCONT)
site.finish()
