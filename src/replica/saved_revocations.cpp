#include "replica/saved_revocations.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {

SavedRevocations::SavedRevocations(Disk& disk, const ReplicaOptions& options, const PublicKey& key)
    : disk_(disk), key_(key), files_(both_copies(disk, options, key, kRevocationsFile)) {}

Revocations SavedRevocations::read() const {
  Revocations list;
  for (const Path& file : files_) {
    try {
      if (disk_.exists(file)) list.merge(read_file(disk_, file), key_);
    } catch (const Error& error) {
      spdlog::error("the revoked tokens in {} cannot be read, and must come from its copy or a peer: {}",
                    file.string(), error.what());
    }
  }
  return list;
}

bool SavedRevocations::hold(const Revocations& list) const try {
  return list.names().empty() || std::ranges::all_of(files_, [&](const Path& file) {
           return read_file(disk_, file) == list.encode();
         });
} catch (const Error&) {
  return false;
}

void SavedRevocations::write(const Revocations& list) const {
  std::optional<Error> failure;
  for (const Path& file : files_) {
    try {
      replace_file(disk_, file, list.encode());
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure) throw Error(*failure);
}

void SavedRevocations::add(const Revocations& more) const {
  Revocations list = read();
  list.merge(more.encode(), key_);
  if (!hold(list)) write(list);
}

}  // namespace tidemark
