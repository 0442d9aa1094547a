"""A library database is opened with cache_bytes = 0, as someone would who wants no cache, and takes one
commit.

The commit must return, or the option must be refused with kInvalid. CONTROL=1 gives 4096 bytes.
"""
import os
import subprocess

from rig import BIN, TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
int main(int, char** argv) try {
  tidemark::Database database(argv[1], {true, std::stoul(argv[2])});
  database.commit(tidemark::Batch().put("slot/7", "Acme"));
} catch (const tidemark::DatabaseError& error) {
  return error.kind() == tidemark::DatabaseError::Kind::kInvalid ? 0 : 1;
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
try:
    code = subprocess.run(
        [f"{TMP}/app", f"{TMP}/db", "4096" if os.environ.get("CONTROL") else "0"], timeout=10
    ).returncode
except subprocess.TimeoutExpired:
    finish(False, "the first commit had not returned after 10 s")
finish(code == 0, f"exit {code}")
