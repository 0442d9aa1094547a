"""The library's state directory is deleted while the database is open, as by a cleaner of the home.

The next commit throws kIo, and the program does as the manual says: it closes the database and opens it
again. No commit is lost and nothing is a copy, so it must open with every record.
CONTROL=1 lets two seconds pass before that commit.
"""
import os
import shutil
import time

from faults import CONTROL
from library_app import App
from rig import TMP, finish

state = os.environ["STATE_DIRECTORY"] = f"{TMP}/state"
app = App(f"{TMP}/bookings")
for number in range(20):
    assert isinstance(app("put", f"slot/{number}"), int)
time.sleep(1.2)
shutil.rmtree(state)
if CONTROL:
    time.sleep(2)
print("the next commit:", app("put", "other"))
app.close()
found = App(f"{TMP}/bookings")("count", "slot/")
finish(found == 20, f"of 20 records, after reopening: {found}")
