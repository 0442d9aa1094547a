"""A program's state directory is on a full copy-on-write disk, where overwriting the witness fails too. A
preloaded `pwrite` and `fsetxattr` stand in for that. A commit that throws kNoSpace must change nothing, and
only the first that is refused may be left open. CONTROL=1 never fills the disk.
"""
import os
import subprocess

from faults import CONTROL
from library_app import App
from rig import TMP, Err, finish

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
  return n > 8 && !memcmp(path + n - 8, ".witness", 8) && !access(FULL, F_OK);
}
int fsetxattr(int fd, const char *name, const void *value, size_t size, int flags) {
  return is_full(fd) ? (errno = ENOSPC, -1) : syscall(SYS_fsetxattr, fd, name, value, size, flags);
}
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  return is_full(fd) ? (errno = ENOSPC, -1) : syscall(SYS_pwrite64, fd, bytes, size, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) { return pwrite(fd, bytes, size, at); }
"""
full = f"{TMP}/full"
subprocess.run(
    ["cc", "-shared", "-fPIC", f'-DFULL="{full}"', "-xc", "-", "-o", f"{TMP}/full.so"],
    input=SHIM,
    text=True,
    check=True,
)
os.environ.update(LD_PRELOAD=f"{TMP}/full.so", STATE_DIRECTORY=f"{TMP}/state")
app = App(f"{TMP}/bookings")
assert app("put", "first") == 2
open(f"{TMP}/other" if CONTROL else full, "w").close()
answers = {f"slot/{n:02}": app("put", f"slot/{n:02}") for n in range(20)}
refused = [key for key, answer in answers.items() if isinstance(answer, Err)]
assert len(refused) == (0 if CONTROL else 20), answers
if not CONTROL:
    os.remove(full)
assert isinstance(answer := app("put", "last"), int), answer
left_open = [key for key in refused if answers[key].endswith("(kIo)")]
made = [key for key in refused if key not in left_open and app("count", key)]
finish(
    not made and len(left_open) <= 1, f"{len(made)} refused commits were made, and {len(left_open)} left open"
)
