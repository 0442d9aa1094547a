#include "io/state_directory.h"

#include <cstdlib>

#include "io/local_path.h"

namespace tidemark {
namespace {

std::string variable(const char* name) {
  const char* value = secure_getenv(name);
  if (value == nullptr) return "";
  refuse_url(name, value);
  return value;
}

}  // namespace

std::filesystem::path default_state_directory() {
  using std::filesystem::path;
  // systemd joins several state directories with colons.
  if (const std::string list = variable("STATE_DIRECTORY"); !list.empty())
    return list.substr(0, list.find(':'));
  if (const path base = variable("XDG_STATE_HOME"); !base.empty()) return base / "tidemark";
  if (const path home = variable("HOME"); !home.empty()) return home / ".local/state/tidemark";
  return {};
}

}  // namespace tidemark
