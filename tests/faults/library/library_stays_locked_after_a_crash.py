"""A program opens a database, forks a worker that never uses it, and is killed. Its restart must open the
database, which nobody has open. CONTROL=1 forks no worker.
"""
import os
import signal
import subprocess

from library_app import library
from rig import TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <signal.h>
#include <unistd.h>
#include <iostream>
using namespace tidemark;
int main(int count, char** argv) try {
  std::optional<Database> database(std::in_place, argv[1]);
  database->commit(Batch().put("cargo", "aboard"));
  if (count == 2) return 0;
  const pid_t worker = *argv[2] ? -1 : fork();
  if (worker == 0) {
    database.reset();
    close(1);
    _exit(sleep(20));
  }
  std::cout << worker << std::endl;
  raise(SIGKILL);
} catch (const DatabaseError& error) {
  std::cout << error.what();
  return 1;
}
"""
with open(f"{TMP}/crash.cpp", "w") as file:
    file.write(SOURCE)
link = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}", "-pthread"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", file.name, *link, "-o", f"{TMP}/crash"], check=True)
program = [f"{TMP}/crash", f"{TMP}/bookings"]
options = {"env": {**os.environ, "STATE_DIRECTORY": f"{TMP}/state"}, "stdout": subprocess.PIPE, "text": True}
worker = int(subprocess.run([*program, os.environ.get("CONTROL", "")], **options).stdout)
again = subprocess.run(program, **options)
if worker > 0:
    os.kill(worker, signal.SIGKILL)
finish(again.returncode == 0, f"the restart exits {again.returncode} {again.stdout}")
