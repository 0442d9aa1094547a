// The options of a node's directories, of every server, and of a follower. For command_line.cpp alone.
#pragma once

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/option_kinds.h"
#include "io/memory_limit.h"

namespace tidemark::cli {

inline void add_state_directory(App& app, Path& directory, const std::string& purpose) {
  add_path(
      app, "--state-dir", "DIR", directory,
      purpose + " (default $STATE_DIRECTORY, else $XDG_STATE_HOME/tidemark, else ~/.local/state/tidemark)");
}

inline void add_local(App& app, Local& local) {
  add_path(app, "dir", "DIR", local.directory, "The data directory")->required();
  add_state_directory(app, local.state_directory, "Where the witness lives, outside DIR");
}

inline void add_serving(App& app, Serving& serving, NodeOptions& node) {
  ServerOptions& server = serving.server;
  add_local(app, serving.local);
  add_text(app, "--listen", "ADDR", server.listen, "Where clients connect");
  add_text(app, "--fleet-listen", "ADDR", node.fleet_listen, "Where followers connect");
  add_text(app, "--http", "ADDR", server.http, "Where to serve HTTP, metrics and the fleet page");
  add_text(app, "--name", "NAME", node.name, "Its label in status (default HOST/DIR)");
  add_path(app, "--password-file", "FILE", serving.password_file, "Holds the password for everything");
  add_path(app, "--read-password-file", "FILE", serving.read_password_file,
           "Holds a password for reads only");
  add_path(app, "--users-file", "FILE", serving.users_file, "Named users, each with its keys and rights");
  app.add_flag("--plain-reads", server.plain_reads, "Serve GET and its kin as a follower or a standby");
  add_time(app, "--password-grace", server.password_grace, "How long an old password lasts after SIGHUP");
  add_path(app, "--tls-cert", "FILE", server.tls_cert, "A PEM certificate: clients must then use TLS");
  add_path(app, "--tls-key", "FILE", server.tls_key, "The certificate's key");
  node.replica.machine_memory_bytes = usable_memory_bytes();
  node.store.cache_bytes = default_cache_mb(node.replica.machine_memory_bytes) << 20;
  add_megabytes(app, "--cache-mb", node.store.cache_bytes, 1,
                "Memory for pages; unless given, a third of the machine's or container's, up to 1536");
  Option* proxy =
      add_text(app, "--proxy", "ADDR", serving.proxy.address, "An HTTP proxy for every outgoing fleet link");
  Option* user =
      add_text(app, "--proxy-user", "NAME", serving.proxy.user, "A user of the proxy")->needs(proxy);
  user->needs(
      add_path(app, "--proxy-password-file", "FILE", serving.proxy_password_file, "Holds its password")
          ->needs(user));
  add_text(app, "--congestion-control", "NAME", serving.congestion_control, "For fleet links, if allowed");
  add_text(app, "--log-level", "LEVEL", serving.log_level, "How much to log")
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}));

  app.option_defaults()->group("Limits");
  add_megabytes(app, "--spool-mb", node.fleet.spool_budget_bytes, 1,
                "Disk for catch-up bodies (default the data's unpacked size, at least 64)");
  add_megabytes(app, "--pin-mb", node.replica.hold_budget_bytes, 1,
                "Room for the old pages of pins and backups (default the data's size, at least 256)");
  add_rate(app, "--scrub-rate", node.replica.scrub_bytes_per_second,
           "How fast to reread the disk for damage; 0 never does");
  add_count(
      app, "--replay-pages", node.store.replay_pages, 1,
      "Beyond 8 GiB stored, the pages that a start after a crash may have to read; fewer take more writes");
  add_count(app, "--max-children", node.fleet.max_children, 1,
            "Followers to feed before sending more to relays");
  add_count(app, "--max-connections", server.limits.max_connections, 1, "Clients at once");
  add_megabytes(app, "--max-buffer-mb", server.limits.max_buffered_bytes, 1,
                "Memory for requests and replies");
  add_count(app, "--max-forwarded", server.limits.forwarded_per_second, 1,
            "Requests a second that the primary takes from each token's followers");
  add_time(app, "--idle-timeout", server.limits.idle_timeout, "Closes an idle client; 0 never does");
  add_time(app, "--stall-timeout", server.limits.stall_timeout, "Closes a client that stalls in a request");
  add_count(app, "--network-threads", server.network_threads, 0, "Threads for clients; 0 goes by the cores");
  app.option_defaults()->group("Options");
}

inline void add_following(App& app, FollowerCommand& command) {
  FollowerNodeOptions& node = command.node;
  add_addresses(app, "--primary", node.primaries,
                "The primary's fleet address, and those that it may move to")
      ->required();
  add_path(app, "--token-file", "FILE", command.token_file, "A token from the primary")->required();
  node.store.replay_pages = kFollowerReplayPages;
  add_serving(app, command.serving, node);
  add_text(app, "--advertise", "ADDR", node.advertise, "Where others reach --fleet-listen");
  add_text(app, "--source", "ADDR", node.source, "Take data only from this fleet address");
  add_text(app, "--convert-to", "SLICE", node.convert_to,
           "If the token is for this slice, or for 'everything', erase a copy that is not");
  add_time(app, "--pace", node.pace, "The least time between steps: more lag for fewer bytes");
  add_rate(app, "--max-rate", node.max_bytes_per_second,
           "The most to receive in a second, such as 500kB or 10Mbit");
  add_size(app, "--monthly-budget", node.monthly_bytes,
           "The most to send and receive in a month, such as 50GB");
}

// What a follower would start with now, on the same command line.
inline LinkLimits reread_limits(const App& started, const LinkLimits& first) {
  const Option& config = *started.get_option("--config");
  // A pipe would now read as empty.
  if (std::error_code unknown; config.empty() || std::filesystem::is_other(config.as<std::string>(), unknown))
    return first;
  FollowerCommand command;
  App app("", started.get_name());
  add_following(app, command);
  for (const Option* typed : started.parse_order()) {
    Option* option = app.get_option_no_throw(typed->get_name());
    if (option != nullptr && option->empty()) option->add_result(typed->results())->run_callback();
  }
  apply_config(app, config.as<std::string>());
  return static_cast<const LinkLimits&>(command.node);
}

}  // namespace tidemark::cli
