"""Commits must not stall for a second or more during a checkpoint. A 1.2 GB database takes 15,000 scattered
commits a second, with --cache-mb 2000 (CACHE), and 16 KiB pages (PAGE). Writes to the data file are limited
to 60 MB/s (DISK; 125 gave 1.7 s) by a preloaded shim that needs `cc`. DISK=0 uses the real disk as it is.
"""
# Takes minutes
import os
import random
import subprocess
import time

from rig import TMP, Client, Node, encode, finish


def env(name, default):
    return int(os.environ.get(name, default))


MB, CACHE, DISK, SECONDS = env("MB", 1200), env("CACHE", 2000), env("DISK", 60), env("RUN", 30)
SHIM = r"""
#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static double due;
ssize_t pwrite(int fd, const void *bytes, size_t size, off_t at) {
  char link[64], path[4096];
  sprintf(link, "/proc/self/fd/%d", fd);
  ssize_t n = readlink(link, path, sizeof path);
  if (n > 5 && !memcmp(path + n - 5, "/data", 5)) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    double now = t.tv_sec + t.tv_nsec / 1e9;
    pthread_mutex_lock(&lock);
    double wait = (due = (due > now - .01 ? due : now - .01) + size / (RATE * 1e6)) - now;
    pthread_mutex_unlock(&lock);
    if (wait > .001) usleep(wait * 1e6);
  }
  return syscall(SYS_pwrite64, fd, bytes, size, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off_t at) { return pwrite(fd, bytes, size, at); }
"""
p = Node("p").init("--page-size", env("PAGE", 16384)).primary("--cache-mb", CACHE)
keys, c, pad = MB * 1000, Client(p.port, 120), os.urandom(950)
for i in range(0, keys, 1000):
    c("COMMIT", *[x for k in range(i, i + 1000) for x in (b"PUT", b"k%08d" % k, pad)])
p.stop()
if DISK:
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DRATE={DISK}", "-xc", "-", "-o", f"{TMP}/slow.so"],
        input=SHIM,
        text=True,
        check=True,
    )
    os.environ["LD_PRELOAD"] = f"{TMP}/slow.so"
p.start()
start, stalls, c, sent = time.time(), [], Client(p.port, 120), 0
while (now := time.time()) < start + SECONDS:
    c.sock.sendall(
        b"".join(encode([b"COMMIT", b"PUT", b"k%08d" % random.randrange(keys), pad]) for _ in range(150))
    )
    assert all(isinstance(c.reply(), int) for _ in range(150))
    stalls.append((round(time.time() - now, 2), round(now - start, 1)))
    sent += 150
    time.sleep(max(0, 0.01 - (time.time() - now)))
stalls.sort(reverse=True)
print("worst (seconds, at):", stalls[:5], "peak MB:", p.rss_mb("VmHWM"))
finish(
    stalls[0][0] < 1,
    (
        f"--cache-mb {CACHE}, disk {DISK or 'unlimited'} MB/s: {sent / (time.time() - start):.0f} commits/s,"
        f" longest stall {stalls[0][0]} s"
    ),
)
