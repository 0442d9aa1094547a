"""A program opens Database("bookings"), as the manual's example does, and later changes its working
directory.

1. It goes on committing to the open database. Every commit must work.
2. It opens "bookings" in the new working directory too, as for a second customer, and commits once there.
Then it goes on committing to the first. Both databases are closed cleanly, and must hold all that was
acknowledged.
CONTROL=1 gives absolute paths.
"""
import os
import subprocess

from rig import BIN, TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <iostream>
#include <random>
using namespace tidemark;
namespace fs = std::filesystem;

int count(const fs::path& directory) try {
  int keys = 0;
  Database(directory).view().scan("", "", [&](auto, auto) { return ++keys; });
  return keys;
} catch (const DatabaseError& error) {
  std::cerr << error.what() << '\n';
  return -1;
}

int main(int, char** argv) {
  const fs::path root = argv[1];
  const bool two = argv[2][0] == '2';
  const auto name = [&] { return argv[3][0] == 'a' ? fs::absolute("bookings") : fs::path("bookings"); };
  fs::create_directories(root / "north"), fs::create_directories(root / "south");
  int acknowledged = 0;
  try {
    fs::current_path(root / "north");
    Database north(name());
    fs::current_path(root / "south");
    std::optional<Database> south;
    if (two) south.emplace(name()).commit(Batch().put("slot/1", "Acme"));
    std::mt19937 random;
    for (std::string value(100'000, ' '); acknowledged < 200; ++acknowledged) {
      for (char& c : value) c = random();
      north.commit(Batch().put("slot/" + std::to_string(acknowledged), value));
    }
  } catch (const DatabaseError& error) {
    std::cerr << error.what() << '\n';
  }
  const int north = count(root / "north/bookings"), south = two ? count(root / "south/bookings") : 1;
  std::cout << acknowledged << ' ' << north << ' ' << south;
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
paths = "absolute" if os.environ.get("CONTROL") else "relative"
one, two = (
    [*map(int, subprocess.check_output([f"{TMP}/app", f"{TMP}/{n}", n, paths], timeout=60).split())]
    for n in "12"
)
finish(
    one == two == [200, 200, 1],
    (
        f"alone, {one[0]} of 200 commits worked; beside a second database {two[0]} were acknowledged and"
        f" {two[1]} are there on reopening, and the second"
        f" {'cannot be read' if two[2] < 0 else f'has {two[2]} of its 1 keys'}"
    ),
)
