// A file system as slow as a small cloud disk, over the folder that BELOW names.
#define _GNU_SOURCE
#define FUSE_USE_VERSION 31
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>
#define R(x)              \
  ({                      \
    long r_ = (x);        \
    r_ < 0 ? -errno : r_; \
  })
#define P(p) ((p)[1] ? (p) + 1 : ".")
typedef struct fuse_file_info F;
static long next_at[2];
static pthread_mutex_t m = PTHREAD_MUTEX_INITIALIZER;
static void turn(int way, size_t n) {  // 3,000 operations and 125 MB a second, each way
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  long now = t.tv_sec * 1000000000L + t.tv_nsec, at;
  pthread_mutex_lock(&m);
  if (next_at[way] < now - 20000000) next_at[way] = now - 20000000;
  at = next_at[way] += n * 8 > 333333 ? n * 8 : 333333;
  pthread_mutex_unlock(&m);
  if (at > now) usleep((at - now) / 1000);
}
static int ga(const char* p, struct stat* s, F* f) { return R(f ? fstat(f->fh, s) : lstat(P(p), s)); }
static int cr(const char* p, mode_t o, F* f) {
  int d = R(open(P(p), f->flags & ~O_DIRECT, o));
  f->fh = d;
  f->direct_io = 1;
  return d < 0 ? d : 0;
}
static int op(const char* p, F* f) { return cr(p, 0, f); }
static int rd(const char* p, char* b, size_t n, off_t o, F* f) {
  turn(0, n);
  return R(pread(f->fh, b, n, o));
}
static int wr(const char* p, const char* b, size_t n, off_t o, F* f) {
  turn(1, n);
  return R(pwrite(f->fh, b, n, o));
}
static int sy(const char* p, int d, F* f) {
  turn(1, 0);
  return 0;
}
static int rl(const char* p, F* f) { return R(close(f->fh)); }
static int tr(const char* p, off_t n, F* f) { return R(f ? ftruncate(f->fh, n) : truncate(P(p), n)); }
static int fa(const char* p, int o, off_t a, off_t n, F* f) { return R(fallocate(f->fh, o, a, n)); }
static int mk(const char* p, mode_t o) { return R(mkdir(P(p), o)); }
static int rm(const char* p) { return R(remove(P(p))); }
static int mv(const char* a, const char* b, unsigned o) {
  return R(renameat2(AT_FDCWD, P(a), AT_FDCWD, P(b), o));
}
static int st(const char* p, struct statvfs* s) { return R(statvfs(".", s)); }
static int ls(const char* p, void* b, fuse_fill_dir_t add, off_t o, F* f, enum fuse_readdir_flags x) {
  DIR* d = opendir(P(p));
  if (!d) return -errno;
  for (struct dirent* e; (e = readdir(d));) add(b, e->d_name, 0, 0, 0);
  return closedir(d);
}
static void* in(struct fuse_conn_info* c, struct fuse_config* g) {
  g->use_ino = 1;
  if (chdir(getenv("BELOW"))) abort();
  return 0;
}
int main(int c, char** v) {
  struct fuse_operations o = {.getattr = ga,
                              .create = cr,
                              .open = op,
                              .read = rd,
                              .write = wr,
                              .fsync = sy,
                              .release = rl,
                              .truncate = tr,
                              .fallocate = fa,
                              .mkdir = mk,
                              .unlink = rm,
                              .rmdir = rm,
                              .rename = mv,
                              .statfs = st,
                              .readdir = ls,
                              .init = in};
  return fuse_main(c, v, &o, 0);
}
