#include "fleet/source/revocation_file.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

Revocations without_overruled(const Revocations& list, const KeyRing& keys) {
  return keys.overrules_any() ? Revocations::salvage(list.encode(), keys.without_overruled()) : list;
}

}  // namespace

RevocationFile::RevocationFile(const FleetContext& context)
    : context_(context),
      saved_(context.environment.disk, context.replica.options(), context.replica.keys()),
      list_(context.revoked) {
  const SavedRevocations::Content found = saved_.read();
  list_ = context.id == 0 ? found.list : without_overruled(found.list, context.replica.keys());
  in_doubt_ = found.in_doubt;
  names_on_disk_ = list_.names().size();
  context.take_revocations = [this](Bytes list) { merge(list); };
  if (!list_.names().empty()) publish();
  // Not save(), whose work would outlive a node that fails to open.
  if (!saved_.hold({list_, found.in_doubt}) && !write_now()) ++changes_;
}

RevocationFile::~RevocationFile() {
  if (saved_changes_ != changes_) write_now();
}

void RevocationFile::doubt() {
  in_doubt_ = true;
  if (!write_now()) ++changes_;
}

void RevocationFile::doubt(Done<void> saved) {
  if (!in_doubt_.exchange(true)) ++changes_;
  when_saved(std::move(saved));
}

void RevocationFile::trust() {
  if (!in_doubt_.exchange(false)) return;
  ++changes_;
  save();
}

void RevocationFile::trust_as_of(Version version) {
  if (in_doubt_ && version >= context_.replica.status().label.version) trust();
}

void RevocationFile::write(const SavedRevocations::Content& content) try {
  saved_.write(content);
  names_on_disk_ = content.list.names().size();
} catch (const Error&) {
  names_on_disk_ = saved_.read().list.names().size();
  throw;
}

bool RevocationFile::write_now() try {
  write({list_, in_doubt_});
  return true;
} catch (const Error& error) {
  spdlog::warn("a copy of the revoked tokens cannot be saved yet: {}", error.what());
  return false;
}

void RevocationFile::revoke(std::string_view name, const PrimaryKey& key) {
  if (!list_.names().contains(name)) {
    list_.revoke(name, key);
    ++changes_;
  }
  publish();
  save();
}

void RevocationFile::sign_again(const PrimaryKey& key) {
  const std::string before = list_.encode();
  list_.sign_again(key, context_.replica.keys());
  if (list_.encode() == before) return;
  ++changes_;
  publish();
  save();
}

void RevocationFile::drop_overruled() {
  const size_t before = list_.names().size();
  list_ = without_overruled(list_, context_.replica.keys());
  if (list_.names().size() == before) return;
  ++changes_;
  publish();
  save();
}

void RevocationFile::when_saved(Done<void> done) {
  if (saved_changes_ == changes_) return done({});
  awaiting_save_.emplace_back(changes_, std::move(done));
  save();
}

void RevocationFile::merge(Bytes list) {
  if (!list_.merge(list, context_.replica.keys())) return;
  ++changes_;
  publish();
  save();
}

void RevocationFile::send_to_caller(Link& link, const RevokedSummary& theirs) const {
  if (!covers(link.peer())) RevocationExchange(list_).begin(link, theirs);
}

void RevocationFile::publish() {
  context_.slices.drop_removed(list_);
  for (const auto& listener : listeners_) context_.loop.post(listener);
  const std::lock_guard lock(mutex_);
  encoded_ = list_.encode();
  names_ = list_.names();
}

void RevocationFile::mark_revoked(std::vector<FollowerRow>& rows) const {
  const std::lock_guard lock(mutex_);
  for (FollowerRow& row : rows)
    row.revoked = names_.contains(row.token) || names_.contains(removal_of(row.slice_id));
}

std::string RevocationFile::encoded() const {
  const std::lock_guard lock(mutex_);
  return encoded_;
}

void RevocationFile::save() {
  if (saved_changes_ == changes_ || std::exchange(saving_, true)) return;
  context_.offload(
      context_.saves, [this, content = SavedRevocations::Content{list_, in_doubt_}] { write(content); },
      [this, changes = changes_](const std::expected<void, Error>& saved) { finish_save(changes, saved); });
}

void RevocationFile::finish_save(size_t changes, const std::expected<void, Error>& result) {
  saving_ = false;
  if (result) saved_changes_ = changes;
  for (auto& [awaited, done] : std::exchange(awaiting_save_, {})) {
    if (awaited <= changes) {
      done(result);
    } else {
      awaiting_save_.emplace_back(awaited, std::move(done));
    }
  }
  if (!std::exchange(failed_, !result) && !result)
    spdlog::warn("revoked tokens are refused, but their list cannot be saved yet: {}", result.error().what());
  if (result) return save();
  if (std::exchange(retrying_, true)) return;
  context_.loop.post_after(context_.tuning.report_interval, [this] {
    retrying_ = false;
    save();
  });
}

}  // namespace tidemark
