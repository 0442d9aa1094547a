"""A program on the library is briefly at its limit of open files, as under a burst of its own clients, while
it commits 40 MB. It tries that with one, two and three descriptors left. The disk is sound throughout.

Commits may fail meanwhile, but must work again once descriptors are free. CONTROL=1 leaves 50 more free.
"""
import os
import subprocess

from rig import BIN, TMP, finish

SOURCE = r"""
#include <fcntl.h>
#include <tidemark/database.h>
#include <unistd.h>
#include <iostream>
#include <random>
using namespace tidemark;
std::string book(Database& database) try {
  static std::mt19937 random;
  std::string value(200'000, 0);
  for (char& byte : value) byte = random();
  database.commit(Batch().put("scan/" + std::to_string(random() % 50), value));
  return "committed";
} catch (const DatabaseError& error) {
  return error.what();
}
int main(int, char** argv) {
  const std::string root = argv[1];
  DatabaseOptions options;
  options.state_directory = root + "/state";
  options.cache_bytes = 8 << 20;
  Database database(root + "/bookings", options);
  std::string outcome = book(database);
  for (int left = 1; left <= 3 && outcome == "committed"; ++left) {
    std::vector<int> clients;
    for (int client; (client = open("/dev/null", O_RDONLY)) >= 0;) clients.push_back(client);
    for (int i = 0; i < left + std::stoi(argv[2]); ++i, clients.pop_back()) close(clients.back());
    for (int i = 0; i < 200; ++i) book(database);
    for (int client : clients) close(client);
    for (int i = 0; i < 50 && (outcome = book(database)) != "committed"; ++i) usleep(100'000);
  }
  std::cout << outcome;
}
"""
library = next(root for root, _, names in os.walk(os.path.dirname(BIN)) if "libtidemark.so" in names)
open(f"{TMP}/app.cpp", "w").write(SOURCE)
linking = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}"]
subprocess.run(["c++", "-std=c++17", "-Iinclude", f"{TMP}/app.cpp", *linking, "-o", f"{TMP}/app"], check=True)
spare = "50" if os.environ.get("CONTROL") else "0"
limited = ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", f"{TMP}/app", TMP, spare]
outcome = subprocess.run(limited, stdout=subprocess.PIPE, text=True, check=True).stdout
finish(outcome == "committed", f"once descriptors were free again: {outcome}")
