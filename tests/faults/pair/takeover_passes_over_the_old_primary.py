"""The standby is paused while commits are sent. The primary is killed, and started with a mistyped state
directory. The standby must take over with all that was acknowledged. CONTROL=1 types it right.
"""
import signal

from faults import CONTROL
from pair_rig import Site

site = Site()
site.commit(site.first, 200)
site.standby.proc.send_signal(signal.SIGSTOP)
site.offer(site.first)
site.first.kill()
site.first.state += "" if CONTROL else "-mistyped"
site.first.start()
site.standby.proc.send_signal(signal.SIGCONT)
site.take_over(site.standby, may_refuse=CONTROL)
site.finish()
