"""A library database takes 500 commits with ids, and is closed cleanly. Then one sector of its file ids.*
reads as zeros.

No page and no part of the log is damaged, so every key must stay readable, as it does on a primary, which
goes on without those ids. CONTROL=1 leaves the sector alone.
"""
import os
import subprocess

from rig import BIN, TMP, Node, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <iostream>
int main(int, char** argv) try {
  tidemark::Database database(argv[1]);
  for (int n = 0; n < std::stoi(argv[2]); ++n)
    database.commit(tidemark::Batch().set_id(std::to_string(n), 1).put("slot/" + std::to_string(n), "Acme"));
  int keys = 0;
  database.view().scan("", "", [&](auto, auto) { return ++keys; });
  std::cout << keys << " keys";
} catch (const tidemark::DatabaseError& error) {
  std::cout << "error: " << error.what();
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
place = Node("bookings")


def app(commits):
    return subprocess.check_output([f"{TMP}/app", place.dir, str(commits)], text=True, timeout=60)


assert app(500) == "500 keys"
if not os.environ.get("CONTROL"):
    with open(f"{place.dir}/ids.0000000000000000", "r+b") as ids:
        ids.seek(1024)
        ids.write(bytes(512))
outcome = app(0)
if outcome != "500 keys":
    print(
        "restore --accept-damage:", place.tool("restore", "--accept-damage", "--force"), "\nafter it:", app(0)
    )
finish(outcome == "500 keys", f"on reopening: {outcome}")
