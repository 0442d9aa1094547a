#include "io/local_path.h"

#include <regex>

#include "base/error.h"

namespace tidemark {

std::string url_problem(const std::string& path) {
  const size_t colon = path.find(':');
  if (colon >= path.find('/')) return {};
  // A file may be named after a time of day.
  static const std::regex kHour(R"((\d\d|(^|[^a-z])\d):\d\d$)");
  const size_t from = colon - std::min<size_t>(colon, 2);
  if (std::regex_search(path.substr(from, colon + 3 - from), kHour)) return {};
  // It is not repeated, since it may hold a password.
  return "this is a URL, and only a path on this machine will do. Reach an object store with rclone: "
         "'tidemark backup ADDR - | rclone rcat REMOTE:FILE', "
         "'rclone cat REMOTE:FILE | tidemark restore DIR --from -', or for an archive 'rclone sync ARCHIVE "
         "REMOTE:FOLDER'. If it is a local name, begin it with ./";
}

void refuse_url(std::string_view name, const std::string& path) {
  if (const std::string problem = url_problem(path); !problem.empty())
    fail(Code::kInvalid, "{}: {}", name, problem);
}

}  // namespace tidemark
