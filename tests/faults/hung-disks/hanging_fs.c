// Shows a folder at a mount point. While the file FAULT begins with "r", reads hang; with "s", syncs; with
// "a", every call; with "o", the reads of the one thread that applies commits.
// Usage: hanging_fs FOLDER FAULT MOUNTPOINT
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <stdio.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

static const char* fault;
#define AT(path) ((path)[1] ? (path) + 1 : ".")
#define DO(call) (hang('a'), (call) < 0 ? -errno : 0)

static void hang(char kind) {
  for (;; usleep(20000)) {
    char now = 0;
    int fd = open(fault, O_RDONLY);
    if (fd < 0) return;
    if (read(fd, &now, 1) != 1) now = 0;
    close(fd);
    if (now != kind && now != 'a') return;
  }
}
static int caller_applies(void) {
  char path[32], name[32] = "";
  snprintf(path, sizeof path, "/proc/%d/comm", fuse_get_context()->pid);
  int fd = open(path, O_RDONLY);
  int named = read(fd, name, sizeof name - 1) > 0;
  close(fd);
  return named && strstr(name, "apply");
}
static void* init(struct fuse_conn_info* c, struct fuse_config* config) {
  config->use_ino = 1;
  return 0;
}
static int get(const char* p, struct stat* s, struct fuse_file_info* f) {
  return DO(f ? fstat(f->fh, s) : lstat(AT(p), s));
}
static int make(const char* p, mode_t m, struct fuse_file_info* f) {
  int fd = open(AT(p), f->flags & ~O_DIRECT, m);
  if (fd < 0) return -errno;
  f->fh = fd;
  f->direct_io = 1;
  return 0;
}
static int opn(const char* p, struct fuse_file_info* f) { return make(p, 0, f); }
static int rd(const char* p, char* b, size_t n, off_t o, struct fuse_file_info* f) {
  hang('r');
  if (caller_applies()) hang('o');
  ssize_t done = pread(f->fh, b, n, o);
  return done < 0 ? -errno : done;
}
static int wr(const char* p, const char* b, size_t n, off_t o, struct fuse_file_info* f) {
  hang('a');
  ssize_t done = pwrite(f->fh, b, n, o);
  return done < 0 ? -errno : done;
}
static int cut(const char* p, off_t n, struct fuse_file_info* f) {
  return DO(f ? ftruncate(f->fh, n) : truncate(AT(p), n));
}
static int list(const char* p, void* b, fuse_fill_dir_t fill, off_t o, struct fuse_file_info* f,
                enum fuse_readdir_flags g) {
  hang('a');
  DIR* dir = opendir(AT(p));
  if (!dir) return -errno;
  for (struct dirent* e; (e = readdir(dir));) fill(b, e->d_name, 0, 0, 0);
  return closedir(dir);
}
static int rel(const char* p, struct fuse_file_info* f) { return close(f->fh); }
static int syn(const char* p, int d, struct fuse_file_info* f) { return hang('s'), DO(fdatasync(f->fh)); }
static int mkd(const char* p, mode_t m) { return DO(mkdir(AT(p), m)); }
static int rmd(const char* p) { return DO(rmdir(AT(p))); }
static int unl(const char* p) { return DO(unlink(AT(p))); }
static int ren(const char* a, const char* b, unsigned g) { return DO(rename(AT(a), AT(b))); }
static int vfs(const char* p, struct statvfs* s) { return DO(statvfs(".", s)); }

int main(int argc, char** argv) {
  static const struct fuse_operations operations = {.init = init,
                                                    .getattr = get,
                                                    .create = make,
                                                    .open = opn,
                                                    .read = rd,
                                                    .write = wr,
                                                    .truncate = cut,
                                                    .readdir = list,
                                                    .release = rel,
                                                    .fsync = syn,
                                                    .mkdir = mkd,
                                                    .rmdir = rmd,
                                                    .unlink = unl,
                                                    .rename = ren,
                                                    .statfs = vfs};
  fault = argv[2];
  struct fuse_args args = FUSE_ARGS_INIT(1, argv);
  struct fuse* fuse = fuse_new(&args, &operations, sizeof operations, 0);
  return !fuse || fuse_mount(fuse, argv[3]) || chdir(argv[1]) || fuse_loop_mt(fuse, 0);
}
