"""A forked child can hang for good when it destroys a View that it inherited and never used.

One thread commits and two read. The main one holds a View, forks, and the child lets the View go out of
scope and exits. Every child must end within 10 s. CONTROL=1 drops the View before the fork.
"""
import os
import subprocess

from faults import CONTROL
from library_app import library
from rig import TMP, finish

SOURCE = r"""
#include <tidemark/database.h>
#include <sys/wait.h>
#include <unistd.h>
#include <iostream>
#include <random>
#include <thread>
using namespace tidemark;
int main(int argc, char** argv) {
  DatabaseOptions options;
  options.cache_bytes = 1 << 20;
  Database database(argv[1], options);
  std::thread([&] {
    for (std::mt19937 random;;) {
      Batch batch;
      for (int n = 0; n < 20; ++n) batch.put(std::to_string(random() % 20000), std::string(300, 'v'));
      database.commit(batch);
    }
  }).detach();
  for (int n = 0; n < 2; ++n) std::thread([&] {
    for (;;) (void)database.view().get("7");
  }).detach();
  int children = 0, status = 0;
  for (const auto end = time(nullptr) + 30; status == 0 && time(nullptr) < end; ++children) {
    std::optional<View> view = database.view();
    usleep(3000);
    if (argc > 2) view.reset();
    if (fork() == 0) {
      alarm(10);
      view.reset();
      _exit(0);
    }
    wait(&status);
  }
  std::cout << children << " " << status << std::endl;
  _exit(0);
}
"""
with open(f"{TMP}/views.cpp", "w") as file:
    file.write(SOURCE)
link = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}", "-pthread"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", file.name, *link, "-o", f"{TMP}/views"], check=True)
command = [f"{TMP}/views", f"{TMP}/bookings", *["control"] * CONTROL]
output = subprocess.check_output(command, env={**os.environ, "STATE_DIRECTORY": f"{TMP}/state"})
children, status = map(int, output.split())
finish(status == 0, f"child {children} ended with status {status} (14 is a hang of 10 s)")
