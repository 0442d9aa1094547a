"""Builds a small program on libtidemark, for the scripts beside it. It takes one request a line."""
import os
import subprocess

from rig import BIN, NODES, TMP, Err

SOURCE = r"""
#include <tidemark/database.h>
#include <iostream>
#include <random>
using namespace tidemark;
int main(int, char** argv) try {
  Database database(argv[1]);
  std::cout << "open" << std::endl;
  for (std::string verb, key; std::cin >> verb >> key;) try {
    uint64_t answer = 0;
    if (verb == "put") answer = database.commit(Batch().put(key, std::string(200, 'v')));
    if (verb == "fill") {
      Batch batch;
      std::mt19937 random(std::hash<std::string>()(key));
      for (int i = 0; i < 20; ++i) {
        std::string value(1000, 0);
        for (char& byte : value) byte = random();
        batch.put(key + "." + std::to_string(i), value);
      }
      answer = database.commit(batch);
    }
    if (verb == "erase") answer = database.commit(Batch().erase(key));
    if (verb == "count") database.view().scan(key, key + "~", [&](auto, auto) { return ++answer; });
    std::cout << answer << std::endl;
  } catch (const DatabaseError& error) {
    const bool open = error.kind() == DatabaseError::Kind::kIo;
    std::cout << "error: " << error.what() << (open ? " (kIo)" : "") << std::endl;
  }
} catch (const DatabaseError& error) {
  std::cout << (error.kind() == DatabaseError::Kind::kInvalid ? "refused: " : "error: ")
            << error.what() << std::endl;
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


class App:
    def __init__(self, directory):
        self.proc = subprocess.Popen(
            [f"{TMP}/app", directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        NODES.append(self)
        self.opened = self.proc.stdout.readline().strip()

    def __call__(self, verb, key):
        if self.opened != "open":
            return Err(self.opened)
        print(verb, key, file=self.proc.stdin, flush=True)
        line = self.proc.stdout.readline().strip()
        return int(line) if line.isdigit() else Err(line)

    def close(self):
        self.proc.stdin.close()
        return self.proc.wait()

    def kill(self):
        self.proc.kill()
        self.proc.wait()
