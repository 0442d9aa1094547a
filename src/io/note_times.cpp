#include "io/note_times.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

namespace tidemark {

bool is_dated_ahead(const Path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 && status.st_atime > status.st_mtime &&
         status.st_mtime > status.st_ctime;
}

bool date_ahead(const Path& path) {
  // Under relatime, a read sets the time of access to now unless that is later than the other two.
  const auto set_access_to = [&](time_t time) {
    constexpr time_t kDay = 86'400;
    const std::array<timespec, 2> times{{{.tv_sec = time}, {.tv_sec = time - kDay}}};
    return ::utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW) == 0;
  };
  constexpr time_t kIn2100 = 4'102'531'200;
  struct stat kept{};
  if (!set_access_to(kIn2100) || ::lstat(path.c_str(), &kept) != 0) return false;
  // A file system whose times end in 2038 has cut both to the same.
  return kept.st_atime > kept.st_mtime || set_access_to(kept.st_atime);
}

void freeze_access_time(int descriptor) {
  int flags = 0;
  if (::ioctl(descriptor, FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOATIME_FL;
  ::ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
}

}  // namespace tidemark
