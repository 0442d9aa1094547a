"""As rolled_back_member_returns_to_an_old_restore_id, but the member reboots with its rollback."""
import os
import runpy
from pathlib import Path

os.environ["REBOOT"] = "1"
runpy.run_path(str(Path(__file__).with_name("rolled_back_member_returns_to_an_old_restore_id.py")))
