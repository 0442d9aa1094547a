"""A pair is starting to use etcd, one member at a time, when the link between them fails. Both are told to
take over, and each acknowledges commits: 5 on m2 and 20 on m1. Then the link is mended.

The manual allows two primaries here, and says that when they meet, "the one that loses keeps its commits,
serves nothing and says so". So the two may not both serve, with different data under one version. A refusal
of either takeover is right too.

With CONTROL=1 neither member uses etcd. With ETCD=lost both do, and it comes back empty between the two
takeovers.
"""
import os
import shutil
import time

import rig
from seat_rig import mend_links
from faults import CONTROL, put
from group_rig import Etcd, takeover
from pair_rig import Site

etcd, site = Etcd(), Site()
m1, m2 = site.members
lost_etcd = os.environ.get("ETCD") == "lost"
for member in [] if CONTROL else [m2, m1] if lost_etcd else [m1]:
    member.stop()
    options = [
        "--group",
        "north",
        "--etcd",
        etcd.url,
        "--key-file",
        f"{rig.TMP}/primary.key",
        "--cache-mb",
        16,
    ]
    member.primary(*options, *site.wiring.options_for(member, member.addr))
    assert site.whole()
site.hand_over(m1)
assert site.whole() and m2.reaches(site.commit(m1), 30)

site.wiring.cut()
time.sleep(3)
for member, count in ((m2, 5), (m1, 20)):
    code, said = takeover(member)
    print(f"takeover on {member.name} exits {code}: {said}; term {member.status().get('term')}")
    for n in range(count if code == 0 else 0):
        put(member, f"slot/{n:02}", member.name)
    if lost_etcd and member is m2:
        m2.kill()
        etcd.kill()
        shutil.rmtree(etcd.dir)
        etcd.start()
if lost_etcd:
    m2.start()

mend_links(site)
whole = site.whole(15)
time.sleep(2)
site.describe()
keys = [f"slot/{n:02}" for n in range(20)]
reads = [member.call("READ", *keys) for member in site.members]
for member, read in zip(site.members, reads):
    print(member.name, read)
if not all(isinstance(read, list) for read in reads):
    rig.finish(
        True, f"one member serves nothing: {next(read for read in reads if not isinstance(read, list))}"
    )
differ = sum(a != b for a, b in zip(reads[0][2], reads[1][2]))
mixed = any(len(set(read[2]) - {None}) > 1 for read in reads)
rig.finish(
    not differ and not mixed,
    f"the pair {'is' if whole else 'is not'} whole,"
    f" and at versions {reads[0][0]} and {reads[1][0]} its members differ"
    f" in {differ} of 20 keys; {'one' if mixed else 'neither'} serves a mix of both histories",
)
