"""The library is pointed at a directory that is not Tidemark's and holds somebody's files, with default
options.

The manual says that a foreign directory is refused with kInvalid. Refused or not, no file may be deleted or
changed.
CONTROL=1 gives the files names that begin with "my-".
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <iostream>
int main(int, char** argv) try {
  tidemark::Database database(argv[1]);
  std::cout << "opened";
} catch (const tidemark::DatabaseError& error) {
  std::cout << "refused";
}
"""
library = os.path.dirname(BIN)
if not os.path.exists(f"{library}/libtidemark.so"):
    library = next(root for root, _, names in os.walk(library) if "libtidemark.so" in names)
open(f"{TMP}/app.cpp", "w").write(SOURCE)
subprocess.run(
    [
        "c++",
        "-std=c++17",
        "-O1",
        "-Iinclude",
        f"{TMP}/app.cpp",
        f"-L{library}",
        "-ltidemark",
        f"-Wl,-rpath,{library}",
        "-o",
        f"{TMP}/app",
    ],
    check=True,
)
prefix = "my-" if os.environ.get("CONTROL") else ""
files = {
    "production.toml": b"port = 1\n",
    "staging.toml": b"port = 2\n",
    "staging.sqlite": b"SQLite format 3\0",
    "header.1.png": b"\x89PNG",
    "data": bytes(8) + b"records that begin with a count of zero",
}


def spoiled_by(name, run):
    place = Node(name)
    os.mkdir(place.dir)
    paths = {f"{place.dir}/{prefix}{name}": content for name, content in files.items()}
    for path, content in paths.items():
        open(path, "wb").write(content)
    outcome = run(place)
    spoiled = [
        os.path.basename(p)
        for p, content in paths.items()
        if not os.path.exists(p) or open(p, "rb").read() != content
    ]
    print(f"{name}: {outcome}; deleted or overwritten: {spoiled}")
    return len(spoiled)


by_library = spoiled_by(
    "library", lambda place: subprocess.check_output([f"{TMP}/app", place.dir], text=True, timeout=60)
)
by_init = spoiled_by("init", lambda place: f"exit {place.tool('init')[0]}")
finish(
    by_library == by_init == 0,
    f"of {len(files)} files, the library destroyed {by_library} and `tidemark init` {by_init}",
)
