"""`restore --from` deletes files that are not Tidemark's from a directory that holds no database.

A folder holds a backup named staging.backup and some other files. It is given as DIR by mistake. The command
may refuse or go on, but the files must stay.
CONTROL=1 names the files harbour.* instead.
"""
import os
import subprocess

from rig import BIN, Node, finish

stem = "harbour" if os.environ.get("CONTROL") else "staging"
primary, folder = Node("primary").init().primary(), Node("backups")
os.mkdir(folder.dir)
subprocess.run([BIN, "backup", f"127.0.0.1:{primary.port}", f"{folder.dir}/{stem}.backup"], check=True)
for name in (f"{stem}.toml", f"{stem}.token", "notes.txt"):
    open(f"{folder.dir}/{name}", "w").write("the operator's")
before = set(os.listdir(folder.dir))
code, said = folder.tool("restore", "--from", f"{folder.dir}/{stem}.backup")
gone = sorted(before - set(os.listdir(folder.dir)))
finish(not gone, f"restore exits {code}, and has deleted {gone}")
