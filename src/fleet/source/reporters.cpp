#include "fleet/source/reporters.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "base/release.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDERPTS"};
// They tell apart the runs of a follower and of its clones.
constexpr unsigned kRandomBits = 24;
constexpr size_t kMostSecrets = 2 * kMostKnownFollowers;

// Up to 0.4.0 all of a run is random. A relay of 0.5.0 can pass on such a report, and the follower must still
// be believed once it is upgraded.
bool has_a_secret(const FollowerRow& row) { return !is_outdated_release(row.release); }

}  // namespace

uint64_t run_of(uint64_t secret, uint64_t random) {
  // The secret itself makes the tags of its reports, so no other node may see it.
  const auto password = ByteReader(bytes_of(sha256({bytes_of(secret)}))).fixed<uint64_t>();
  return password << kRandomBits | random >> (64 - kRandomBits);
}

Reporters::Reporters(const FleetContext& context) : context_(context) {
  if (context.id != 0) return;
  try {
    const std::string content = read_wrapped(context.environment.disk, path_, kEnvelope).value_or("");
    for (ByteReader reader(content); !reader.done();) {
      const auto id = reader.fixed<uint64_t>();
      secrets_[id] = reader.varint();
    }
  } catch (const Error& error) {
    if (error.code() == Code::kInvalid) throw;
    spdlog::warn("forgot who speaks for each follower, because {} cannot be read: {}", path_.string(),
                 error.what());
  }
}

Reporters::~Reporters() {
  try {
    if (unsaved_ || saving_) replace_file(context_.environment.disk, path_, encode());
  } catch (const Error& error) {
    spdlog::warn("cannot save who speaks for each follower: {}", error.what());
  }
}

bool Reporters::believes(const FollowerReport& follower) {
  const uint64_t secret = follower.run >> kRandomBits;
  if (const auto known = secrets_.find(follower.row.id); known != secrets_.end())
    return known->second == secret;
  if (has_a_secret(follower.row) && secrets_.size() < kMostSecrets) {
    secrets_.emplace(follower.row.id, secret);
    unsaved_ = context_.id == 0;
  }
  return true;
}

void Reporters::tick(const FollowerList& list) {
  if (secrets_.size() >= kMostSecrets)
    std::erase_if(secrets_, [&](const auto& each) { return !list.followers.contains(each.first); });
  if (!unsaved_ || saving_ || context_.now() < next_save_) return;
  unsaved_ = false;
  saving_ = true;
  next_save_ = context_.now() + context_.tuning.report_interval;
  context_.offload(
      context_.saves,
      [&disk = context_.environment.disk, path = path_, content = encode()] {
        replace_file(disk, path, content);
      },
      [this](const std::expected<void, Error>& saved) {
        saving_ = false;
        unsaved_ |= !saved;
      });
}

std::string Reporters::encode() const {
  std::string out;
  for (const auto& [id, secret] : secrets_) {
    put_fixed(out, id);
    put_varint(out, secret);
  }
  return kEnvelope.wrap(out);
}

}  // namespace tidemark
