#include "io/local_path.h"

#include "base/error.h"

namespace tidemark {

std::string url_problem(const std::string& path) {
  const size_t slash = path.find('/');
  if (slash == std::string::npos || slash == 0 || path[slash - 1] != ':') return {};
  // It is not repeated, since it may hold a password.
  return "this is a URL, and only a path on this machine will do. Reach an object store with rclone: "
         "'tidemark backup ADDR - | rclone rcat REMOTE:FILE', "
         "'rclone cat REMOTE:FILE | tidemark restore DIR --from -', or for an archive 'rclone sync ARCHIVE "
         "REMOTE:FOLDER'. If it is a local folder, begin it with ./";
}

void refuse_url(std::string_view name, const std::string& path) {
  if (const std::string problem = url_problem(path); !problem.empty())
    fail(Code::kInvalid, "{}: {}", name, problem);
}

}  // namespace tidemark
