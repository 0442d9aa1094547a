"""As a_burst_with_ships_behind, but the values do not pack, and a relay with a cache of 64 MiB and 16 for
spools feeds twelve ships. Their proxies go on taking calls while their links are silent.
CONTROL=1 leaves out the burst, and has two ships and the usual room for spools.
"""
import os
import runpy
from pathlib import Path

os.environ.update(CACHE="64", KEYS="120000", NOISE="800", ON_RELAY="1")
os.environ.update(
    {"SHIPS": "2", "RATE": "5"} if os.environ.get("CONTROL") else {"SHIPS": "12", "SPOOL": "16"}
)
runpy.run_path(str(Path(__file__).with_name("a_burst_with_ships_behind.py")))
