"""As a_late_relay_is_killed_in_a_burst, but with a cache of 32 MiB, of which a relay sets nothing aside.
CONTROL=1 leaves out the burst, and has two ships and the usual room for spools.
"""
# Known issue: relay-memory
import os
import runpy
from pathlib import Path

os.environ.update(CACHE="32", KEYS="120000", NOISE="800", ON_RELAY="1")
os.environ.update(
    {"SHIPS": "2", "RATE": "5"} if os.environ.get("CONTROL") else {"SHIPS": "12", "SPOOL": "16"}
)
runpy.run_path(str(Path(__file__).with_name("a_burst_with_ships_behind.py")))
