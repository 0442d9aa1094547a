#include "cli/node/member.h"

#include "cli/node/local.h"
#include "cli/node/owner.h"
#include "cli/shell/files.h"
#include "etcd/coordinator.h"
#include "group/leave.h"
#include "io/address.h"
#include "replica/node_files.h"

namespace tidemark::cli {
namespace {

// Where others reach `listen`: as given, or else at its own port, on `host` if it names none of its own.
std::string reachable(const std::string& given, const std::string& listen, const std::string& host,
                      std::string_view option) {
  Address address = Address::parse(given.empty() ? listen : given);
  if (given.empty() && address.is_wildcard()) address.host = host;
  if (address.is_wildcard() || address.port == 0)
    fail(Code::kInvalid, "others cannot dial {}; give {} HOST:PORT", given.empty() ? listen : given, option);
  return address.text();
}

}  // namespace

std::unique_ptr<Coordinator> coordinator_of(const Grouping& grouping) {
  if (grouping.etcd.empty()) return nullptr;
  // Or a mistyped path would show only as etcd not answering.
  for (const Path& file : {grouping.etcd_ca, grouping.etcd_cert, grouping.etcd_key}) {
    if (!file.empty()) read_small_file(file);
  }
  return etcd::make_coordinator(grouping.etcd, grouping.name,
                                {.ca_file = grouping.etcd_ca,
                                 .cert_file = grouping.etcd_cert,
                                 .key_file = grouping.etcd_key,
                                 .user = grouping.etcd_user,
                                 .password = read_password(grouping.etcd_password_file)});
}

MemberNodeOptions member_options(const PrimaryCommand& command) {
  const Grouping& grouping = command.grouping;
  if (grouping.etcd.empty() && grouping.members.empty())
    fail(Code::kInvalid, "--group needs --members with every member's fleet address, or --etcd");
  const ServerOptions& server = command.serving.server;
  MemberNodeOptions options{NodeOptions(command.node)};
  place_node(options, command.serving.local);
  options.group = grouping.name;
  options.members = grouping.members;
  Disk& disk = system_environment().disk;
  const Path key_file = grouping.key_file.empty() ? options.directory / kKeyFile : grouping.key_file;
  if (grouping.key_file.empty() && !disk.exists(key_file)) {
    fail(Code::kInvalid,
         "{} holds no key: give --key-file to join a group, or run 'tidemark init' to found one",
         options.directory.string());
  }
  options.key = read_primary_key(disk, key_file).text();
  options.advertise = reachable(grouping.advertise, options.fleet_listen, "0.0.0.0", "--advertise");
  const std::string host = Address::parse(options.advertise).host;
  options.client_address = reachable(grouping.advertise_client, server.listen, host, "--advertise-client");
  if (!server.http.empty()) {
    options.http_address = reachable(grouping.advertise_http, server.http,
                                     Address::parse(options.client_address).host, "--advertise-http");
  }
  return options;
}

void run_dissolve_group(const Local& local) {
  create_files_as_owner(local);
  group::dissolve_group(system_environment(), replica_options(local));
  fmt::print(
      "{} is now a single primary's, with every commit of its group. Start it without --group.\n"
      "If the group used etcd, delete its key there, or its name cannot be used again.\n",
      local.directory.string());
}

}  // namespace tidemark::cli
