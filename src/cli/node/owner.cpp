#include "cli/node/owner.h"

#include <linux/securebits.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <system_error>

#include "cli/shell/files.h"
#include "io/process.h"

namespace tidemark::cli {
namespace {

struct Owner {
  uid_t user = 0;
  gid_t group = 0;
};

std::optional<Owner> owner_of(const Path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return Owner{status.st_uid, status.st_gid};
}

// Of the path, or of the directory in which it would be made.
Owner nearest_owner(const Path& path) {
  for (Path above = std::filesystem::absolute(path); above.has_relative_path(); above = above.parent_path()) {
    if (const auto owner = owner_of(above)) return *owner;
  }
  return {};
}

Owner node_owner(const Local& local) {
  if (const auto owner = owner_of(local.directory / "data")) return *owner;
  // A new node's secrets are not given to a user merely because it is made below that user's directory.
  const Owner owner = nearest_owner(local.directory);
  return nearest_owner(state_directory_or_default(local.state_directory)).user == owner.user ? owner
                                                                                             : Owner();
}

}  // namespace

void create_files_as_owner(const Local& local) {
  if (geteuid() != 0) return;
  const Owner owner = node_owner(local);
  if (owner.user == 0) return;
  const pid_t parent = getppid();
  int death_signal = 0;
  prctl(PR_GET_PDEATHSIG, &death_signal);
  if (prctl(PR_SET_SECUREBITS, prctl(PR_GET_SECUREBITS) | SECBIT_NO_SETUID_FIXUP) != 0 ||
      setegid(owner.group) != 0 || seteuid(owner.user) != 0) {
    fail(Code::kInvalid,
         "{} belongs to user {}, and root cannot make files for it here ({}); run this as that user",
         local.directory.string(), owner.user, std::generic_category().message(errno));
  }
  if (death_signal != 0) signal_at_end_of(parent, death_signal);
}

}  // namespace tidemark::cli
