"""A library database is opened with cache_bytes = SIZE_MAX, as someone would who wants no limit (lead N16).

It must work or throw DatabaseError. CONTROL=1 gives 1 GiB, and BYTES any other size.
"""
import os
import subprocess

from rig import BIN, TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <cstdio>
int main(int, char** argv) try {
  tidemark::Database database(argv[1], {true, std::stoul(argv[2])});
  database.commit(tidemark::Batch().put("slot/7", "Acme"));
} catch (const tidemark::DatabaseError& error) {
  std::puts(error.what());
}
"""
library = next(root for root, _, names in os.walk(os.path.dirname(BIN)) if "libtidemark.so" in names)
with open(f"{TMP}/app.cpp", "w") as file:
    file.write(SOURCE)
linking = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", f"{TMP}/app.cpp", *linking, "-o", f"{TMP}/app"], check=True)
size = os.environ.get("BYTES", str(2**30 if os.environ.get("CONTROL") else 2**64 - 1))
done = subprocess.run([f"{TMP}/app", f"{TMP}/db", size], timeout=20, capture_output=True, text=True)
finish(done.returncode == 0, f"exit {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
