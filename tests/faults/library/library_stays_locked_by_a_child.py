"""A program that starts child processes cannot reopen a database that it has closed: it is "locked".

1. One thread opens and closes a database 300 times, while another calls system("true").
2. A program forks a worker, which drops its copy of the Database. The parent closes its own and reopens.
Nobody else has the database open, so every opening must work. CONTROL=1 starts no children.
"""
import os
import subprocess

from library_app import library
from rig import TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <signal.h>
#include <unistd.h>
#include <atomic>
#include <iostream>
#include <thread>
using namespace tidemark;
int refused(const char* directory) try {
  Database database(directory);
  return 0;
} catch (const DatabaseError&) {
  return 1;
}
int main(int, char** argv) {
  const bool children = !getenv("CONTROL") || !*getenv("CONTROL");
  std::atomic<bool> stop{};
  std::thread other([&] { while (children && !stop && system("true") == 0) {} });
  int count = 0;
  for (int n = 0; n < 300; ++n) count += refused(argv[1]);
  stop = true;
  other.join();

  std::optional<Database> database(std::in_place, argv[1]);
  const pid_t worker = children ? fork() : -1;
  database.reset();
  if (worker == 0) _exit(sleep(10));
  sleep(1);
  std::cout << count << " " << refused(argv[1]) << std::endl;
  if (worker > 0) kill(worker, SIGKILL);
}
"""
with open(f"{TMP}/children.cpp", "w") as file:
    file.write(SOURCE)
link = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}", "-pthread"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", file.name, *link, "-o", f"{TMP}/children"], check=True)
environment = {**os.environ, "STATE_DIRECTORY": f"{TMP}/state"}
output = subprocess.check_output([f"{TMP}/children", f"{TMP}/bookings"], env=environment)
spawned, forked = map(int, output.split())
finish(spawned + forked == 0, f"refused: {spawned} of 300 beside system(), {forked} of 1 after a fork")
