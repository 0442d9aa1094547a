"""A program has a database open and starts a detached helper in the usual way: fork, close the inherited
descriptors, open its own files, and fork again. The helper never uses the library, so its files must work.

CONTROL=1 opens no database.
"""
import os
import subprocess

from library_app import library
from rig import TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <cstring>
#include <optional>
using namespace tidemark;
int main(int, char** argv) {
  std::optional<Database> database;
  if (!*argv[2]) database.emplace(argv[1]).commit(Batch().put("cargo", "aboard"));
  if (fork() == 0) {
    closefrom(3);
    int files[40];
    for (int& file : files) file = open("/dev/null", O_WRONLY);
    if (fork() != 0) _exit(0);
    for (const int file : files)
      if (write(file, "x", 1) != 1) dprintf(1, "descriptor %d: %s; ", file, strerror(errno));
    dprintf(1, "done");
    _exit(0);
  }
  wait(nullptr);
}
"""
with open(f"{TMP}/helper.cpp", "w") as file:
    file.write(SOURCE)
link = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}", "-pthread"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", file.name, *link, "-o", f"{TMP}/helper"], check=True)
said = subprocess.run(
    [f"{TMP}/helper", f"{TMP}/bookings", os.environ.get("CONTROL", "")],
    env={**os.environ, "STATE_DIRECTORY": f"{TMP}/state"},
    stdout=subprocess.PIPE,
    text=True,
).stdout
finish(said == "done", f"the helper's writes: {said}")
