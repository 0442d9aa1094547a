#include "fleet/source/revocation_file.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"

namespace tidemark {

RevocationFile::RevocationFile(const FleetContext& context)
    : context_(context),
      saved_(context.environment.disk, context.replica.options(), context.replica.database_key()),
      list_(context.revoked = saved_.read()) {
  context.take_revocations = [this](Bytes list) { merge(list); };
  if (!list_.names().empty()) publish();
  // Not save(), whose work would outlive a node that fails to open.
  if (saved_.hold(list_) || write_now()) saved_names_ = list_.names().size();
}

RevocationFile::~RevocationFile() {
  if (saved_names_ < list_.names().size()) write_now();
}

bool RevocationFile::write_now() try {
  saved_.write(list_);
  return true;
} catch (const Error& error) {
  spdlog::warn("a copy of the revoked tokens cannot be saved yet: {}", error.what());
  return false;
}

void RevocationFile::revoke(std::string_view name, const PrimaryKey& key) {
  list_.revoke(name, key);
  publish();
  save();
}

void RevocationFile::when_saved(Done<void> done) {
  if (saved_names_ == list_.names().size()) return done({});
  awaiting_save_.emplace_back(list_.names().size(), std::move(done));
  save();
}

void RevocationFile::merge(Bytes list) {
  if (!list_.merge(list, context_.replica.database_key())) return;
  publish();
  save();
}

void RevocationFile::send_to_caller(Link& link) const {
  if (!covers(link.peer())) send_to(link);
}

void RevocationFile::send_to(Link& link) const {
  if (frame_) link.send(frame_);
}

void RevocationFile::publish() {
  context_.slices.drop_removed(list_);
  frame_ = encode_frame(Revoked{list_.encode()});
  for (const auto& listener : listeners_) context_.loop.post(listener);
}

void RevocationFile::save() {
  const size_t names = list_.names().size();
  if (saved_names_ == names || std::exchange(saving_, true)) return;
  context_.offload(
      context_.saves, [this, list = list_] { saved_.write(list); },
      [this, names](const std::expected<void, Error>& saved) { finish_save(names, saved); });
}

void RevocationFile::finish_save(size_t names, const std::expected<void, Error>& result) {
  saving_ = false;
  if (result) saved_names_ = names;
  for (auto& [awaited, done] : std::exchange(awaiting_save_, {})) {
    if (awaited <= names) {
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
