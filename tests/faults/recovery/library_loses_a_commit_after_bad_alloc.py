"""A program on the library runs under `ulimit -v`, and for a moment its own work leaves only 8 MB free.

One commit, the first with an ID, throws then. The program frees its memory and makes ten more, which are all
acknowledged. Then it is killed.

Every acknowledged commit must be there after reopening. It would be right too if the process aborted, or if
commits failed until reopening. CONTROL=1 leaves the memory free.
"""
import os
import subprocess

from rig import BIN, TMP, finish

SOURCE = r"""
#include <sys/mman.h>
#include <tidemark/database.h>
#include <csignal>
#include <iostream>
#include <vector>
using namespace tidemark;
void book(Database& database, const std::string& key, uint64_t since) try {
  Batch batch;
  batch.put(key, "booked");
  if (since != 0) batch.set_id(key, since);
  database.commit(batch);
  std::cout << "acknowledged " << key << std::endl;
} catch (const std::exception& error) {
  std::cout << "failed " << key << ": " << error.what() << std::endl;
}
int main(int, char** argv) try {
  const std::string root = argv[1], verb = argv[2];
  DatabaseOptions options;
  options.state_directory = root + "/state";
  Database database(root + "/bookings", options);
  if (verb == "list") {
    database.view().scan("", "", [](auto key, auto) { return bool(std::cout << "has " << key << "\n"); });
    return 0;
  }
  book(database, "slot/first", 0);
  const uint64_t since = database.view().version();
  std::vector<void*> work;
  work.reserve(4096);
  const auto give_back = [&](size_t megabytes) {
    for (; megabytes-- > 0 && !work.empty(); work.pop_back()) munmap(work.back(), 1 << 20);
  };
  while (verb == "tight") {
    void* block = mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (block == MAP_FAILED) break;
    work.push_back(block);
  }
  give_back(8);
  book(database, "slot/unlucky", since);
  give_back(work.size());
  for (int slot = 0; slot < 10; ++slot) book(database, "slot/" + std::to_string(slot), since);
  raise(SIGKILL);
} catch (const DatabaseError& error) {
  std::cout << "cannot open: " << error.what() << std::endl;
}
"""
library = next(root for root, _, names in os.walk(os.path.dirname(BIN)) if "libtidemark.so" in names)
open(f"{TMP}/app.cpp", "w").write(SOURCE)
linking = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", f"{TMP}/app.cpp", *linking, "-o", f"{TMP}/app"], check=True)


def run(verb, word):
    limited = ["sh", "-c", 'ulimit -v 2000000 && exec "$@"', "sh", f"{TMP}/app", TMP, verb]
    lines = subprocess.run(limited, stdout=subprocess.PIPE, text=True, timeout=60).stdout.splitlines()
    print(verb, lines)
    return {line.split()[1] for line in lines if line.startswith(word)}


acknowledged = run("roomy" if os.environ.get("CONTROL") else "tight", "acknowledged")
assert "slot/first" in acknowledged
kept = run("list", "has")
finish(
    acknowledged <= kept,
    f"of {len(acknowledged)} acknowledged commits, reopening lacks {sorted(acknowledged - kept)}; "
    f"of those that threw it has {sorted(kept - acknowledged)}",
)
