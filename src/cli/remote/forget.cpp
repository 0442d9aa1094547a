#include "cli/remote/connect.h"

namespace tidemark::cli {

void run_forget_follower(const ForgetCommand& command) {
  Client client = connect(command.remote);
  call_to_change(client, {"FORGET", "FOLLOWER", command.name});
  fmt::print(stderr, "Forgot the follower {}. It can join again unless you also revoke its token.\n",
             command.name);
}

void run_forget_old_primary(const ForgetCommand& command) {
  Client client = connect(command.remote);
  call_to_change(client, {"FORGET", "OLD-PRIMARY"});
  fmt::print(stderr, "The primary no longer looks for the one that it replaced.\n");
}

}  // namespace tidemark::cli
