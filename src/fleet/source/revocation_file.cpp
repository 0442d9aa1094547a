#include "fleet/source/revocation_file.h"

#include <spdlog/spdlog.h>

#include "fleet/frames.h"
#include "replica/node_files.h"

namespace tidemark {

RevocationFile::RevocationFile(const FleetContext& context)
    : context_(context),
      list_(read_revocations(context.environment.disk, context.directory, context.replica.database_key())) {
  if (!list_.names().empty()) publish();
}

void RevocationFile::revoke(std::string_view name, const PrimaryKey& key) {
  list_.revoke(name, key);
  publish();
  save();
}

void RevocationFile::merge(Bytes list) {
  if (!list_.merge(list, context_.replica.database_key())) return;
  publish();
  try {
    save();
  } catch (const Error& error) {
    spdlog::warn("newly revoked tokens are refused, but the list could not be saved: {}", error.what());
  }
}

void RevocationFile::send_to(Link& link) const {
  if (frame_) link.send(frame_);
}

void RevocationFile::publish() {
  frame_ = encode_frame(Revoked{list_.encode()});
  for (const auto& listener : listeners_) context_.loop.post(listener);
}

void RevocationFile::save() {
  replace_file(context_.environment.disk, context_.directory / kRevocationsFile, list_.encode());
}

}  // namespace tidemark
