"""In two usual ways of restoring a backup, the library opens it silently and reuses versions.

A program makes 10 commits, is backed up, and makes 40 more. Its directory is lost, but its witness is not.
1. The service restarts by itself and makes an empty database. Then the backup takes that one's place.
2. The backup is first opened where it lies (that is rightly refused), and then copied into place.
The constructor must throw, or no version may come twice. CONTROL=1 only copies the backup into place.
"""
import os
import shutil

from library_app import App
from rig import TMP, Err, finish

os.environ.pop("STATE_DIRECTORY", None)
os.environ["XDG_STATE_HOME"] = f"{TMP}/state"


def run(directory, commits=0):
    app = App(directory)
    versions = [app("put", f"slot/{n}") for n in range(commits)]
    app.close()
    return versions


def restore(way):
    directory, backup = f"{TMP}/{way}", f"{TMP}/{way}.backup"
    run(directory, 10)
    shutil.copytree(directory, backup)
    last = run(directory, 40)[-1]
    shutil.rmtree(directory)
    if not os.environ.get("CONTROL"):
        run(directory if way == "restarted" else backup)
        shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(backup, directory)
    new = App(directory)("put", "other")
    refused = isinstance(new, Err)
    return refused or new > last, f"{way}: had version {last}, next commit {'refused' if refused else new}"


results = [restore(way) for way in ("restarted", "inspected")]
finish(all(right for right, _ in results), "; ".join(figure for _, figure in results))
