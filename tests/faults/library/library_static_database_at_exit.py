"""A program keeps its Database in a function-local static, commits a few records and returns from main.

It is run six times on each of 40 directories, with no fault of any kind. After each run another process,
whose Database is a local variable, reads every committed record from a copy of the directory. Every run must
exit with 0, and every record must be readable. CONTROL=1 makes the Database a local variable of main in the
writer too.
"""
import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from rig import BIN, TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <iostream>
#include <map>
#include <random>
using namespace tidemark;
using Records = std::map<std::string, std::string>;

Database& shared_database(const char* directory) {
  static Database database(directory);
  return database;
}

// Run 0 books 200 slots, and each later one changes a few.
Records records_of(int seed, int run) {
  std::mt19937 random(seed * 1000 + run);
  Records records;
  for (int i = 0; i < (run == 0 ? 200 : seed % 2 ? 1 : 30); ++i) {
    std::string value;
    for (int j = 0; j < 2; ++j) value += "cargo " + std::to_string(random() % 1000) + " ";
    records["slot/" + std::to_string(run == 0 ? i : random() % 200)] = value;
  }
  return records;
}

void write(Database& database, int seed, int run) {
  for (const auto& [key, value] : records_of(seed, run)) database.commit(Batch().put(key, value));
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  const int seed = std::stoi(argv[3]), run = std::stoi(argv[4]);
  if (mode == "static") {
    write(shared_database(argv[2]), seed, run);
  } else if (mode == "local") {
    Database database(argv[2]);
    write(database, seed, run);
  } else {
    Records all;
    for (int i = 0; i <= run; ++i)
      for (const auto& [key, value] : records_of(seed, i)) all[key] = value;
    int lost = 0;
    std::string why;
    try {
      Database database(argv[2]);
      for (const auto& [key, value] : all) {
        try {
          lost += database.view().get(key) != value;
        } catch (const DatabaseError& error) {
          ++lost, why = error.what();
        }
      }
    } catch (const DatabaseError& error) {
      lost = all.size(), why = error.what();
    }
    std::cout << lost << ' ' << why;
  }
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
mode = "local" if os.environ.get("CONTROL") else "static"


def app(*args):
    return subprocess.run(
        [f"{TMP}/app", *map(str, args)], capture_output=True, text=True, errors="replace", timeout=60
    )


def trial(seed):
    directory, codes = f"{TMP}/db{seed}", []
    for run in range(6):
        codes.append(app(mode, directory, seed, run).returncode)
        copy = shutil.copytree(directory, f"{directory}.{run}")
        lost, _, why = app("check", copy, seed, run).stdout.partition(" ")
        shutil.rmtree(copy)
        if lost != "0":
            print(f"directory {seed}: exit codes {codes}; {lost} of 200 committed records are gone: {why}")
            return codes, True
    return codes, False


with ThreadPoolExecutor(4) as pool:
    results = list(pool.map(trial, range(40)))
codes = [code for each, _ in results for code in each]
crashes, damaged = sum(code != 0 for code in codes), sum(lost for _, lost in results)
finish(
    crashes == 0 and damaged == 0,
    (
        f"{crashes} of {len(codes)} runs crashed at exit; {damaged} of {len(results)} directories lost"
        " committed records"
    ),
)
