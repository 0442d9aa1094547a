"""As transfer_that_outlasts_its_old_pages, but the follower has a slice, which holds all of the keys.
CONTROL=1 gives the primary a large disk.
"""
# Needs idle cores
# Takes minutes
import os
import runpy

os.environ.update(DISK="92", SLICE="k")
runpy.run_path(f"{os.path.dirname(__file__)}/transfer_that_is_ended_never_finishes.py", run_name="__main__")
