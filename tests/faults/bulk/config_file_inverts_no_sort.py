"""`no-sort = true` in a --config file must mean --no-sort: 'commits in file order, with no temporary file'.
The input is out of order and larger than --sort-mb, and --temp-dir does not exist, so only an import that
sorts can miss it.
CONTROL=1 gives --no-sort on the command line.
"""
import json
import os
import random
import subprocess

from rig import BIN, TMP, Node, finish

primary = Node("primary").init().primary()
keys = [f"k{i:06}" for i in range(60000)]
random.shuffle(keys)
with open(f"{TMP}/records.jsonl", "w") as file:
    file.writelines(json.dumps({"key": key, "value": "v" * 200}) + "\n" for key in keys)


def sorts(*words):
    done = subprocess.run(
        [
            BIN,
            "import",
            f"127.0.0.1:{primary.port}",
            f"{TMP}/records.jsonl",
            "--state-dir",
            f"{TMP}/notes",
            "--sort-mb",
            "1",
            "--temp-dir",
            f"{TMP}/missing/folder",
            *words,
        ],
        capture_output=True,
        text=True,
    )
    print(words, "exit", done.returncode, done.stderr.strip()[-150:])
    return done.returncode != 0


def config(value):
    with open(f"{TMP}/{value}.toml", "w") as file:
        file.write(f"no-sort = {value}\n")
    return "--config", file.name


assert sorts()
on, off = (("--no-sort",), ()) if os.environ.get("CONTROL") else (config("true"), config("false"))
on, off = sorts(*on), sorts(*off)
finish(
    not on and off,
    (
        f"with no-sort on it {'sorts' if on else 'does not sort'}, and with it off it"
        f" {'sorts' if off else 'does not sort'}"
    ),
)
