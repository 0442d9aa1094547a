// The options that make a primary a member of a group. For command_line.cpp alone.
#pragma once

#include "cli/commands.h"
#include "cli/option_kinds.h"

namespace tidemark::cli {

inline std::string group_name_problem(const std::string& name) {
  constexpr size_t kLongest = 64;
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) || Bytes(".-_").contains(letter);
  };
  if (!name.empty() && name.size() <= kLongest && std::ranges::all_of(name, is_plain)) return "";
  return fmt::format("a group's name is 1 to {} letters, digits, dots, dashes or underscores", kLongest);
}

inline void add_grouping(App& app, Grouping& grouping) {
  app.option_defaults()->group("Group");
  Option* name = add_text(app, "--group", "NAME", grouping.name, "Run as a member of this pair or group")
                     ->check(group_name_problem);
  Option* members = add_addresses(app, "--members", grouping.members, "Every member's fleet address");
  Option* etcd = add_addresses(app, "--etcd", grouping.etcd, "etcd's servers, for an automatic takeover")
                     ->type_name("URL[,URL]");
  Option* cert = add_path(app, "--etcd-cert", "FILE", grouping.etcd_cert, "A PEM certificate to show etcd");
  Option* key = add_path(app, "--etcd-key", "FILE", grouping.etcd_key, "Its key");
  Option* user = add_text(app, "--etcd-user", "NAME", grouping.etcd_user, "A user of etcd");
  Option* password =
      add_path(app, "--etcd-password-file", "FILE", grouping.etcd_password_file, "Holds its password");
  for (const auto& [one, other] : {std::pair{cert, key}, {user, password}}) {
    one->needs(other);
    other->needs(one);
  }
  for (Option* option :
       {cert, user,
        add_path(app, "--etcd-ca", "FILE", grouping.etcd_ca, "The authority of etcd's certificates")}) {
    option->needs(etcd);
  }
  // Not a refusal, which would stop a rolling upgrade with a member down.
  const auto say_gone = [] {
    fmt::print(stderr,
               "tidemark: --trust-disk is gone, since it could lose commits, and has no effect; remove it\n");
  };
  for (Option* option :
       {members, etcd, app.add_flag_callback("--trust-disk", say_gone)->group(""),
        add_path(app, "--key-file", "FILE", grouping.key_file, "Your copy of primary.key, if DIR has none"),
        add_text(app, "--advertise", "ADDR", grouping.advertise, "Where others reach --fleet-listen"),
        add_text(app, "--advertise-client", "ADDR", grouping.advertise_client,
                 "Where clients reach --listen"),
        add_text(app, "--advertise-http", "ADDR", grouping.advertise_http, "Where clients reach --http")}) {
    option->needs(name);
  }
}

}  // namespace tidemark::cli
