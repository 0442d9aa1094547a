// The options that make a primary a member of a group. For command_line.cpp alone.
#pragma once

#include "cli/commands.h"
#include "cli/option_kinds.h"

namespace tidemark::cli {

inline void add_grouping(App& app, Grouping& grouping) {
  app.option_defaults()->group("Group");
  Option* etcd =
      add_addresses(app, "--etcd", grouping.etcd, "Run as a member of a group, with these etcd servers")
          ->type_name("URL[,URL]");
  Option* name = add_text(app, "--group", "NAME", grouping.name, "The group's name, in etcd and for clients");
  Option* cert = add_path(app, "--etcd-cert", "FILE", grouping.etcd_cert, "A PEM certificate to show etcd");
  Option* key = add_path(app, "--etcd-key", "FILE", grouping.etcd_key, "Its key");
  Option* user = add_text(app, "--etcd-user", "NAME", grouping.etcd_user, "A user of etcd");
  Option* password =
      add_path(app, "--etcd-password-file", "FILE", grouping.etcd_password_file, "Holds its password");
  for (const auto& [one, other] : {std::pair{etcd, name}, {cert, key}, {user, password}}) {
    one->needs(other);
    other->needs(one);
  }
  for (Option* option :
       {cert, user,
        add_path(app, "--etcd-ca", "FILE", grouping.etcd_ca, "The authority of etcd's certificates"),
        add_path(app, "--key-file", "FILE", grouping.key_file, "Your copy of primary.key, if DIR has none"),
        add_text(app, "--advertise", "ADDR", grouping.advertise, "Where others reach --fleet-listen"),
        add_text(app, "--advertise-client", "ADDR", grouping.advertise_client,
                 "Where clients reach --listen"),
        add_text(app, "--advertise-http", "ADDR", grouping.advertise_http, "Where clients reach --http")}) {
    option->needs(etcd);
  }
}

}  // namespace tidemark::cli
