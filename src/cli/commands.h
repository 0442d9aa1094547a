// What each command takes, and the function that runs it. A failure throws Error; see exit_code.h.
#pragma once

#include <string>
#include <vector>

#include "cli/config_file.h"
#include "net/proxy.h"
#include "node/open.h"
#include "server/server.h"

namespace tidemark::cli {

constexpr auto kPrimaryAddress = "127.0.0.1:7379";
constexpr auto kFleetAddress = "127.0.0.1:7380";
constexpr auto kFollowerAddress = "127.0.0.1:7381";

// A node's files.
struct Local {
  Path directory;
  Path state_directory;  // empty for the default
};

// How to reach a running node.
struct Remote {
  std::string address;
  std::string user = "default";
  Path password_file;
  bool tls = false;
  Path tls_ca;
  Duration timeout = std::chrono::seconds(60);
};

struct Serving {
  Local local;
  ServerOptions server;
  Path password_file;
  Path read_password_file;
  Path users_file;
  Proxy proxy;
  Path proxy_password_file;
  std::string congestion_control = "bbr";
  std::string log_level = "info";
};

// How a primary is one member of a group. Without a `name`, it is alone.
struct Grouping {
  std::string name;
  std::vector<std::string> members;
  std::vector<std::string> etcd;
  Path key_file;
  std::string advertise;
  std::string advertise_client;
  std::string advertise_http;
  Path etcd_ca;
  Path etcd_cert;
  Path etcd_key;
  std::string etcd_user;
  Path etcd_password_file;
};

struct PrimaryCommand {
  Serving serving{.server = {.listen = kPrimaryAddress}};
  NodeOptions node;
  Grouping grouping;
};

struct FollowerCommand {
  Serving serving{.server = {.listen = kFollowerAddress}};
  Path token_file;
  FollowerNodeOptions node;
  std::function<LinkLimits()> reread_limits;  // from --config; throws if that is now invalid
  bool supervised = false;                    // by `tidemark followers`
};

struct FollowersCommand {
  Path config;
  // Throws for a bad setting, but not for a missing one. It leaves each as a command line would spell it.
  std::function<FollowerCommand(std::vector<Setting>&)> follower_of;
};

struct ClusterCommand {
  Local local;
  unsigned followers = 2;
  unsigned members = 1;
  std::string listen;                       // of the primary; empty for a free port
  std::string http;                         // likewise
  std::vector<std::string> shared_options;  // for every node
};

struct InitCommand {
  Local local;
  uint32_t page_size = Geometry{}.page_size;
  Path root_key_file;
};

struct SuccessionCommand {
  Local local;
  std::vector<std::string> peers;
  std::string fleet_listen;
  Duration patience = std::chrono::seconds(10);
  bool force = false;
};

struct VerifyCommand {
  Local local;
  std::vector<Path> decrypt_key_files;
};

struct RestoreCommand : SuccessionCommand {
  Path from;  // empty to accept what the directory holds
  std::optional<std::string> at;
  bool accept_damage = false;
  std::vector<Path> decrypt_key_files;
};

struct PromoteCommand : SuccessionCommand {
  Path key_file;
  Path new_root_file;
  bool abandon = false;
};

struct StatusCommand {
  std::vector<std::string> addresses;
  Remote remote;
  bool json = false;
};

// Moves one file to or from a node. "-" is standard input or output.
struct FileCommand {
  Remote remote;
  Path file;
};

struct BackupCommand : FileCommand {
  std::optional<std::string> slice;
  std::vector<Path> encrypt_to;
  bool previous_release = false;
  Path state_directory;  // if the address is a stopped node's directory
};

struct MakeDeltaCommand : FileCommand {
  std::optional<std::string> slice;
  Path ticket;
  bool trust = false;
  std::string token;  // the receiver's name
  bool plain = false;
};

struct GenerateKeyCommand {
  Path output;
};

struct RotateKeyCommand {
  Remote remote{.address = kPrimaryAddress};
  Path root_key_file;
  Path key_file;
  bool new_root = false;
  bool abandon = false;
  bool force = false;
  std::vector<std::string> without;  // members' client addresses
};

struct RecoverKeyCommand {
  Path directory;
  Path root_key_file;
  Path output;
};

struct ForgetCommand {
  Remote remote{.address = kPrimaryAddress};
  std::string name;
};

struct TokenCommand {
  Remote remote{.address = kPrimaryAddress};
  std::string name;
  std::optional<std::string> slice;
  std::vector<std::string> write_prefixes;
  bool write_all = false;
  Path output = "-";
  bool json = false;
};

struct SliceCommand {
  Remote remote{.address = kPrimaryAddress};
  std::string name;
  std::vector<std::string> prefixes;
  std::vector<std::string> bounds;  // each range's start, and then its end
  bool json = false;
};

struct GroupCommand {
  Remote remote{.address = kPrimaryAddress};
  std::string member;
};

struct GroupWaitCommand {
  Remote remote;
  Duration patience = std::chrono::hours(1);
};

struct TakeoverCommand {
  Remote remote;
  bool force = false;
};

struct GiveUpCommand {
  Remote remote;
  std::vector<std::string> pages;
};

struct ImportCommand : FileCommand {
  std::string format;      // empty to go by the file's ending
  std::string key_column;  // empty for records with the fields key and value
  std::string key_prefix;
  bool resume = false;
  Path state_directory;
  bool sort = true;
  uint64_t sort_bytes = uint64_t{128} << 20;
  Path temp_directory;  // empty for the default
};

struct ExportCommand {
  Remote remote;
  Path output = "-";
  std::string format;  // empty to go by the output's ending
  std::string start;
  std::string end;
  bool resume = false;
  Duration pin = std::chrono::minutes(2);
};

struct DiffCommand {
  Remote remote;
  Path backup;
  Path output = "-";
  std::string start;
  std::string end;
  std::optional<std::string> at;
  std::optional<std::string> until;
  Path temp_directory;  // empty for the default
  std::vector<Path> decrypt_key_files;
};

struct ArchiveCommand {
  Remote remote{.timeout = std::chrono::seconds(15)};
  Path directory;
  Duration every = std::chrono::seconds(10);
  std::chrono::milliseconds keep = std::chrono::days(30);
  std::string http;
  std::vector<Path> encrypt_to;
};

void run_init(const InitCommand& command);
void run_primary(const PrimaryCommand& command);
void run_follower(const FollowerCommand& command);
void run_followers(const FollowersCommand& command);
void run_cluster(const ClusterCommand& command);
void run_status(const StatusCommand& command);
void run_verify(const VerifyCommand& command);
void run_compact(const Local& local);
void run_backup(const BackupCommand& command);
void run_archive(const ArchiveCommand& command);
void run_restore(const RestoreCommand& command);
void run_promote(const PromoteCommand& command);
void run_forget_follower(const ForgetCommand& command);
void run_forget_old_primary(const ForgetCommand& command);
void run_issue_token(const TokenCommand& command);
void run_revoke_token(const TokenCommand& command);
void run_list_tokens(const TokenCommand& command);
void run_generate_key(const GenerateKeyCommand& command);
void run_rotate_key(const RotateKeyCommand& command);
void run_recover_key(const RecoverKeyCommand& command);
void run_set_slice(const SliceCommand& command);
void run_list_slices(const SliceCommand& command);
void run_remove_slice(const SliceCommand& command);
void run_confirm_tokens(const TokenCommand& command);
void run_switchover(const GroupCommand& command);
void run_takeover(const TakeoverCommand& command);
void run_remove_member(const GroupCommand& command);
void run_wait_for_group(const GroupWaitCommand& command);
void run_dissolve_group(const Local& local);
void run_give_up(const GiveUpCommand& command);
void run_import(const ImportCommand& command);
void run_export(const ExportCommand& command);
void run_diff(const DiffCommand& command);
void run_ticket(const FileCommand& command);
void run_make_delta(const MakeDeltaCommand& command);
void run_apply_delta(const FileCommand& command);

}  // namespace tidemark::cli
