"""A pair's primary is gone for good. The operator types step 2 of "A majority is gone" as it is printed,
`tidemark restore DIR --force`, so with the default state directory and not the member's. He then starts it,
and another member on a new directory.

`restore` must refuse, as `compact` and `group dissolve` do with "check --state-dir", or the pair must form.
CONTROL=1 gives --state-dir.
"""
import os
import shutil

from command_rig import run
from faults import CONTROL
from pair_rig import Site
from rig import TMP, finish

site = Site()
lost, survivor = site.members
site.commit(lost, 50)
lost.kill(), survivor.stop()
shutil.rmtree(lost.dir)

options = ["--force", "--patience", "1s", *["--state-dir", survivor.state] * CONTROL]
code, said = run("restore", survivor.dir, *options, env={"HOME": TMP, "PATH": os.defpath})
if code != 0:
    finish(not CONTROL and "--state-dir" in said, f"restore exits {code}: {said}")
survivor.start(), lost.start()
formed = site.whole(15)
if formed:
    site.is_held_by(site.primary())
reason = survivor.status()["state_reason"].replace(site.root, "")
finish(formed, f"restore exits 0, and the pair {'forms' if formed else f'does not form: {reason}'}")
