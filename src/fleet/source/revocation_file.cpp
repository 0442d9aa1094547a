#include "fleet/source/revocation_file.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"

namespace tidemark {

RevocationFile::RevocationFile(const FleetContext& context)
    : context_(context),
      saved_(context.environment.disk, context.replica.options(), context.replica.database_key()),
      list_(context.revoked = saved_.read()),
      unsaved_(!saved_.hold(list_)) {
  if (!list_.names().empty()) publish();
  // Not save(), whose retry would outlive a node that fails to open.
  try {
    if (unsaved_) saved_.write(list_);
    unsaved_ = false;
  } catch (const Error& error) {
    spdlog::warn("a copy of the revoked tokens cannot be saved yet: {}", error.what());
  }
}

RevocationFile::~RevocationFile() {
  retrying_ = true;
  try_to_save();
}

void RevocationFile::revoke(std::string_view name, const PrimaryKey& key) {
  list_.revoke(name, key);
  publish();
  unsaved_ = true;
  save();
}

void RevocationFile::merge(Bytes list) {
  if (!list_.merge(list, context_.replica.database_key())) return;
  publish();
  unsaved_ = true;
  try_to_save();
}

void RevocationFile::send_to(Link& link) const {
  if (frame_) link.send(frame_);
}

void RevocationFile::publish() {
  frame_ = encode_frame(Revoked{list_.encode()});
  for (const auto& listener : listeners_) context_.loop.post(listener);
}

void RevocationFile::save() try {
  saved_.write(list_);
  unsaved_ = false;
} catch (const Error& error) {
  if (std::exchange(retrying_, true)) throw;
  spdlog::warn("revoked tokens are refused, but their list cannot be saved yet: {}", error.what());
  retry_later();
  throw;
}

void RevocationFile::retry_later() {
  context_.loop.post_after(context_.tuning.report_interval, [this] {
    try_to_save();
    retrying_ = unsaved_;
    if (retrying_) retry_later();
  });
}

void RevocationFile::try_to_save() try {
  if (unsaved_) save();
} catch (const Error& error) {
  spdlog::debug("cannot save the revoked tokens: {}", error.what());
}

}  // namespace tidemark
