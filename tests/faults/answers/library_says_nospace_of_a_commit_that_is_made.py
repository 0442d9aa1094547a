"""A program's state directory is on a full copy-on-write disk, where overwriting the witness fails too. A
preloaded `pwrite` and `fsetxattr` stand in for that, as in library_nospace_commit_is_made.py. A commit with
an id throws kIo, "may or may not survive", so the program repeats it. A repeat that throws kNoSpace must not
be of a commit that is made.
CONTROL=1 never fills the disk.
"""
import os
import subprocess

from faults import CONTROL
from rig import BIN, TMP, finish

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_full(int fd) {
  char link[64], path[4096];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, sizeof path);
  return n > 8 && !memcmp(path + n - 8, ".witness", 8) && !access("full", F_OK);
}
int fsetxattr(int fd, const char *name, const void *value, size_t size, int flags) {
  return is_full(fd) ? (errno = ENOSPC, -1) : syscall(SYS_fsetxattr, fd, name, value, size, flags);
}
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  return is_full(fd) ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, fd, bytes, size, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) { return pwrite(fd, bytes, size, at); }
"""
APP = r"""
#include <tidemark/database.h>
#include <fstream>
#include <iostream>
using namespace tidemark;
int main(int, char** argv) {
  Database database("bookings");
  const auto since = database.view().version();
  const auto gets_no_space = [&](const std::string& id) {
    try {
      const auto version = database.commit(Batch().set_id(id, since).put(id, "booked"));
      std::cerr << id << ": " << version << '\n';
      return false;
    } catch (const DatabaseError& error) {
      std::cerr << id << ": " << error.what() << '\n';
      return error.kind() == DatabaseError::Kind::kNoSpace;
    }
  };
  gets_no_space("acknowledged");
  std::ofstream(argv[1]).close();
  gets_no_space("in-doubt");
  const bool acknowledged = gets_no_space("acknowledged"), in_doubt = gets_no_space("in-doubt");
  std::filesystem::remove(argv[1]);
  gets_no_space("later");
  if (acknowledged && database.view().get("acknowledged")) std::cout << "acknowledged ";
  if (in_doubt && database.view().get("in-doubt")) std::cout << "in-doubt ";
}
"""
library = next(
    root for root, _, names in os.walk(os.path.dirname(BIN), followlinks=True) if "libtidemark.so" in names
)
linking = [f"-L{library}", "-ltidemark", f"-Wl,-rpath,{library}"]
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{TMP}/full.so"], input=SHIM, text=True, check=True
)
subprocess.run(
    ["c++", "-std=c++17", "-Iinclude", "-xc++", "-", *linking, "-o", f"{TMP}/app"],
    input=APP,
    text=True,
    check=True,
)
os.environ.update(LD_PRELOAD=f"{TMP}/full.so", STATE_DIRECTORY=f"{TMP}/state")
made = subprocess.check_output([f"{TMP}/app", "other" if CONTROL else "full"], cwd=TMP, text=True).split()
finish(not made, f"made, though their repeats threw kNoSpace: {made}")
