#include "io/local_path.h"

#include "base/error.h"

namespace tidemark {

std::string url_problem(const std::string& path) {
  const size_t slash = path.find('/');
  const size_t colon = path.rfind(':', slash);
  if (slash == std::string::npos || colon == std::string::npos) return {};
  // A folder may be named after a time of day.
  if (path[colon + 1] >= '0' && path[colon + 1] <= '9') return {};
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
