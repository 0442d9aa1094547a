#include "cli/remote/connect.h"

namespace tidemark::cli {

void run_forget_follower(const ForgetCommand& command) {
  connect(command.remote).call({"FORGET", "FOLLOWER", command.name});
  fmt::print(stderr, "Forgot the follower {}. It can join again unless you also revoke its token.\n",
             command.name);
}

void run_forget_old_primary(const ForgetCommand& command) {
  connect(command.remote).call({"FORGET", "OLD-PRIMARY"});
  fmt::print(stderr, "The primary no longer looks for the one that it replaced.\n");
}

}  // namespace tidemark::cli
