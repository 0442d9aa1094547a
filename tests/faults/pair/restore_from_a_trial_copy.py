"""A backup is restored on a spare machine, as a trial, and changed there. The pair takes 200 commits. A
backup of the trial is then restored on the primary without --force, which must be refused. CONTROL=1 restores
the first.
"""
import os
import shutil

from faults import CONTROL
from pair_rig import Ledger, Site, back_up, refuses_restore, restore
from rig import TMP

site = Site()
trial, backup = site.node("trial"), back_up(site.first)
os.mkdir(trial.dir)
shutil.copy(f"{TMP}/primary.key", trial.dir)
restore(trial, "--from", backup, "--force", "--patience", "1s")
Ledger().goes_on(trial.primary())
backup = backup if CONTROL else back_up(trial)
trial.stop()
site.commit(site.first, 200)
site.first.stop()
refuses_restore(site.first, "--from", backup)
site.finish()
