"""A forked child opens a Database of its own after the fork, as the manual says, in another directory, while
the parent's threads use theirs. Every child must end within 10 s. CONTROL=1 leaves the parent's one idle.
"""
import os
import shutil
import subprocess

from faults import CONTROL
from library_app import library
from rig import TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <sys/wait.h>
#include <unistd.h>
#include <filesystem>
#include <iostream>
#include <random>
#include <thread>
using namespace tidemark;
void commit(Database& database, int keys) {
  thread_local std::mt19937 random(gettid());
  Batch batch;
  while (keys-- > 0) batch.put(std::to_string(random() % 50000), std::string(300, 'v'));
  database.commit(batch);
}
int main(int argc, char** argv) {
  DatabaseOptions options;
  options.cache_bytes = 4 << 20;
  Database database(argv[1], options);
  for (int n = 0; n < 10; ++n) commit(database, 5000);
  if (argc > 3) usleep(300000);
  for (int n = 0; n < 3 && argc == 3; ++n) {
    std::thread([&] { for (;;) commit(database, 20); }).detach();
    std::thread([&] { for (;;) (void)database.view().get(std::to_string(rand() % 50000)); }).detach();
  }
  int children = 0, status = 0;
  for (const auto end = time(nullptr) + 2; status == 0 && time(nullptr) < end; ++children) {
    usleep(3000);
    std::filesystem::remove_all(argv[2]);
    if (fork() == 0) {
      alarm(10);
      Database own(argv[2], options);
      commit(own, 200);
      _exit(0);
    }
    wait(&status);
  }
  std::cout << children << " " << status << std::endl;
  _exit(0);
}
"""
with open(f"{TMP}/own.cpp", "w") as file:
    file.write(SOURCE)
link = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}", "-pthread"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", file.name, *link, "-o", f"{TMP}/own"], check=True)
command = [f"{TMP}/own", f"{TMP}/parent", f"{TMP}/child", *["control"] * CONTROL]
for run in range(1, 21):
    output = subprocess.check_output(command, env={**os.environ, "STATE_DIRECTORY": f"{TMP}/state"})
    children, status = map(int, output.split())
    if status != 0:
        break
    shutil.rmtree(f"{TMP}/parent")
finish(status == 0, f"child {children} of run {run} ended with status {status} (14 is a hang of 10 s)")
