// `tidemark key rotate` and `tidemark key recover`.
#include <fmt/ranges.h>

#include <deque>
#include <ranges>
#include <set>
#include <thread>

#include "cli/remote/connect.h"
#include "cli/remote/members.h"
#include "cli/shell/files.h"
#include "cli/shell/text.h"
#include "fleet/tuning.h"
#include "node/rotation.h"
#include "replica/node_files.h"
#include "replica/saved_keys.h"

namespace tidemark::cli {
namespace {

RootKey read_root_key(const Path& file) {
  const std::string text = read_small_file(file);
  try {
    return RootKey::parse(text);
  } catch (const Error& error) {
    fail(error.code(), "{}: {}", file.string(), error.what());
  }
}

struct RotatingMember {
  std::string address;
  Client client;
  bool abandon = false;
  RotationOffer offer =
      RotationOffer::decode(client.call({"KEY", abandon ? "PREPARE-TO-ABANDON" : "PREPARE"}).text);
};

class Rotation {
 public:
  explicit Rotation(const RotateKeyCommand& command) : command_(command) {
    Client named = connect(command.remote);
    auto info = named.info();
    was_fenced_ = command.abandon && info["state"] == "fenced";
    if (was_fenced_ && info["role"] == "standby") {
      reach_members(named, "");
      if (members_.empty()) fail(Code::kInvalid, "--without names every member");
      pool_offers();
    } else {
      members_.push_back({command.remote.address, connect_to_primary(command.remote), command.abandon});
      info = members_.front().client.info();
      // A member that has stepped down offers no token or slice, and one that waits may have a successor.
      if (members_.front().offer.epochs.empty() || (info["group_has_majority"] == "0" && !was_fenced_)) {
        fail(Code::kConflict,
             "no member takes commits now, so nothing was rotated. A pair that has lost a member needs "
             "'tidemark takeover' first");
      }
      reach_members(members_.front().client, info["group_primary"]);
    }
  }

  [[nodiscard]] bool lacks_a_followers_word() const {
    return members_.front().offer.may_have_forgotten && !command_.force && !command_.abandon;
  }

  void run() {
    const RotationOffer& offer = members_.front().offer;
    if (!offer.outdated.empty() && !command_.force) {
      fail(Code::kConflict,
           "these followers were last heard with release 0.5.0, and would get nothing more until they are "
           "upgraded: {}. Upgrade them, or give --force",
           without_controls(fmt::to_string(fmt::join(offer.outdated, ", "))));
    }
    if (lacks_a_followers_word()) {
      fail(Code::kConflict,
           "no follower has caught up since this primary was restored or promoted. It may have lost tokens, "
           "slices or a rotation, which a new key would end for good. Let one call first, best one with the "
           "whole database, or give --force");
    }
    const std::optional<PrimaryKey> consenting =
        command_.new_root ? std::optional(present_key()) : std::nullopt;
    const PrimaryKey next = offer.next_key(root_key(), system_environment(), command_.abandon);
    for (RotatingMember& member : members_)
      on(member.address, [&] { member.client.call({"KEY", "STAGE", offer.sealed_for(member.offer, next)}); });

    const std::string list = next.list()->encode();
    const std::string consent = consenting ? consent_to(*next.list(), *consenting) : "";
    std::vector<std::string> untold;
    for (RotatingMember& member : members_) {
      try {
        call_to_change(member.client, {"KEY", "SWITCH", list, consent});
      } catch (const Error& error) {
        if (&member == &members_.front()) throw;
        untold.push_back(fmt::format("{}: {}", member.address, error.what()));
      }
    }
    report(offer);
    if (was_fenced_ && members_.size() == 1) fmt::print("The primary was fenced. Restart it.\n");
    if (!untold.empty())
      fail(Code::kIo, "the key is rotated, but some members may not have heard of it yet: {}",
           fmt::join(untold, "; "));
  }

 private:
  static void on(const std::string& address, const std::function<void()>& work) try {
    work();
  } catch (const Error& error) {
    fail(error.code(), "{}: {}. Nothing was rotated", address, error.what());
  }

  void reach_members(Client& one, const std::string& reached) {
    const ClientOptions options = client_options(command_.remote);
    const Members group(one, options);
    for (const std::string& address : group.addresses()) {
      if (address == reached || std::ranges::count(command_.without, address) != 0) continue;
      on(address, [&] {
        members_.push_back({address, connect_to(address, options, group.database()), command_.abandon});
      });
    }
  }

  // With no primary, any one member may lack the last token or slice.
  void pool_offers() {
    RotationOffer& pooled = members_.front().offer;
    std::set<std::string> names(pooled.names.begin(), pooled.names.end());
    for (const RotatingMember& member : members_ | std::views::drop(1)) {
      names.insert(member.offer.names.begin(), member.offer.names.end());
      pooled.slices.insert(pooled.slices.end(), member.offer.slices.begin(), member.offer.slices.end());
    }
    pooled.names.assign(names.begin(), names.end());
  }

  // A node never sends its key, or its password would be worth the root.
  [[nodiscard]] PrimaryKey present_key() const {
    const RotationOffer& offer = members_.front().offer;
    const Path file = command_.key_file.empty() ? Path(offer.key_file) : command_.key_file;
    Disk& disk = system_environment().disk;
    if (command_.key_file.empty() && !disk.exists(file))
      fail(Code::kInvalid,
           "this needs the present primary.key: run it on the primary's machine, or give --key-file");
    PrimaryKey key = read_primary_key(disk, file);
    if (key.public_key() != KeyRing(offer.database_key, offer.list).current())
      fail(Code::kInvalid, "{} is not the primary's present key", without_controls(file.string()));
    return key;
  }

  // It is durable before any node relies on it.
  [[nodiscard]] RootKey root_key() const {
    const RotationOffer& offer = members_.front().offer;
    const Path& file = command_.root_key_file;
    const bool exists = std::filesystem::exists(file);
    if (exists && command_.new_root)
      fail(Code::kInvalid, "{} exists; a new root needs a new file", file.string());
    if (exists) {
      RootKey root = read_root_key(file);
      if (root.public_key() != KeyRing(offer.database_key, offer.list).root())
        fail(Code::kInvalid, "{} is not this database's present root", file.string());
      return root;
    }
    if (offer.list && !command_.new_root)
      fail(Code::kInvalid,
           "{} is missing. If the root is lost, give --new-root, and each follower a new token",
           file.string());
    if (!OutputFile::is_regular(file)) fail(Code::kInvalid, "--root-key-file must be a file's name");
    RootKey root =
        command_.new_root ? RootKey::generate(system_environment().random) : RootKey(present_key());
    write_whole_file(file, root.text());
    return root;
  }

  // What the retired key has signed since the last rotation may be a thief's.
  void report(const RotationOffer& offer) const {
    std::vector<std::string> issued;
    std::vector<std::string> revoked;
    for (const std::string& name : offer.names) {
      if (offer.list && offer.list->carries(carried_hash(kRevocationPurpose, name))) continue;
      if (!name.starts_with('.')) revoked.push_back(without_controls(name));
      if (name.starts_with(kRecordPrefix))
        issued.push_back(
            without_controls(name.substr(kRecordPrefix.size(), name.rfind('.') - kRecordPrefix.size())));
    }
    fmt::print("Rotated the key. Replace your copy of primary.key, and keep {} off the primary.\n",
               command_.root_key_file.string());
    if (command_.new_root) {
      fmt::print("No earlier token works now. Issue new ones, and have each follower reload.\n");
    } else if (!offer.list) {
      fmt::print(
          "The former key is now the root. If it may have been stolen, rotate again with --new-root.\n");
    } else if (!issued.empty()) {
      fmt::print("These tokens of the retired key still work; revoke any that you did not issue: {}\n",
                 fmt::join(issued, ", "));
    }
    if (!revoked.empty()) fmt::print("These stay revoked: {}\n", fmt::join(revoked, ", "));
    for (const std::string& address : command_.without)
      fmt::print("Give the member at {} a copy of the new primary.key.\n", address);
  }

  const RotateKeyCommand& command_;
  std::deque<RotatingMember> members_;  // the primary first
  bool was_fenced_ = false;
};

}  // namespace

// The primary learns that a follower has caught up only from its next report, which may pass through relays.
void run_rotate_key(const RotateKeyCommand& command) {
  const auto deadline = std::chrono::steady_clock::now() + 5 * FleetTuning().report_interval;
  for (bool told = false;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    Rotation rotation(command);
    if (!rotation.lacks_a_followers_word() || std::chrono::steady_clock::now() > deadline)
      return rotation.run();
    if (!std::exchange(told, true)) fmt::print(stderr, "Waiting for a follower to report.\n");
  }
}

void run_recover_key(const RecoverKeyCommand& command) {
  const RootKey root = read_root_key(command.root_key_file);
  write_whole_file(command.output,
                   root.key_of(key_list_in(system_environment().disk, command.directory)).text());
  fmt::print(stderr, "Wrote the key of the last rotation that {} has heard of.\n",
             command.directory.string());
}

}  // namespace tidemark::cli
