"""A pair's survivor commits alone, and has one damaged page of which no copy is left. A client sets a key in
that page. The operator replaces the lost member, and gives the page up, as the manual says.

That one commit may be refused, as a single primary does. Commits of other keys must go on, and after
`give-up` the pair must become whole.

With CONTROL=1 no client writes to the page.
"""
import time

import rig
from survivor_rig import survivor_with_a_bad_page
from faults import CONTROL
from group_rig import command
from pair_rig import Site

site = Site()
m1, m2 = site.members
key = survivor_with_a_bad_page(site)
if not CONTROL:
    print("the write:", m1.call("SET", key, "again"))
time.sleep(2)
other = site.send(m1)

m2.start()
time.sleep(10)
said = ""
for page in m1.call("DAMAGE"):
    code, said = command("give-up", f"127.0.0.1:{m1.port}", page[0].decode())
whole = site.whole(30)
site.describe()
rig.finish(
    isinstance(other, int) and whole and isinstance(site.send(m1), int),
    f"a commit of another key gets {str(other)[:40]}; give-up says {said[:60]};"
    f" the pair is{'' if whole else ' not'} whole",
)
