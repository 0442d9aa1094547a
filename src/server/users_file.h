// The file of named users, in a subset of the syntax of Redis's ACL file. docs/security.md describes it.
#pragma once

#include "server/user.h"

namespace tidemark::server {

// A user that is off has no password. Throws Error(kInvalid) for any rule that would not be enforced.
std::vector<Account> parse_users_file(Bytes text);

}  // namespace tidemark::server
