"""As transfer_that_is_ended_never_finishes, but the primary's disk can spare neither the snapshot nor the old
pages of its version. The link carries the steps with ease, so the follower must get a version within 150 s.
CONTROL=1 gives the primary a large disk.
"""
# Needs idle cores
# Takes minutes
import os
import runpy

os.environ["DISK"] = "92"
runpy.run_path(f"{os.path.dirname(__file__)}/transfer_that_is_ended_never_finishes.py", run_name="__main__")
