#include "replica/saved_revocations.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {
namespace {

// In place of the list's format, which follows it.
constexpr Bytes kInDoubt = "\x02";

std::string encode(const SavedRevocations::Content& content) {
  return std::string(content.in_doubt ? kInDoubt : "") + content.list.encode();
}

}  // namespace

SavedRevocations::SavedRevocations(Disk& disk, const ReplicaOptions& options, const KeyRing& keys)
    : disk_(disk),
      keys_(keys.with_retired()),
      files_(both_copies(disk, options, keys.database_key(), kRevocationsFile)) {}

SavedRevocations::Content SavedRevocations::read() const {
  Content content;
  bool damaged = false;
  bool sound = false;
  for (const Path& file : files_) {
    try {
      if (!disk_.exists(file)) continue;
      const std::string saved = read_file(disk_, file);
      Content copy{.in_doubt = saved.starts_with(kInDoubt)};
      copy.list = Revocations::salvage(Bytes(saved).substr(copy.in_doubt ? kInDoubt.size() : 0), keys_);
      content.list.merge(copy.list.encode(), keys_);
      if (encode(copy) != saved) fail(Code::kCorrupt, "it is damaged");
      content.in_doubt |= copy.in_doubt;
      sound = true;
    } catch (const Error& error) {
      damaged = true;
      spdlog::error("the revoked tokens in {} cannot be read, and must come from its copy or a peer: {}",
                    file.string(), error.what());
    }
  }
  content.in_doubt |= damaged && !sound;
  return content;
}

bool SavedRevocations::hold(const Content& content) const try {
  const bool is_nothing = content.list.names().empty() && !content.in_doubt;
  return std::ranges::all_of(files_, [&](const Path& file) {
    return disk_.exists(file) ? read_file(disk_, file) == encode(content) : is_nothing;
  });
} catch (const Error&) {
  return false;
}

void SavedRevocations::write(const Content& content) const {
  std::optional<Error> failure;
  for (const Path& file : files_) {
    try {
      replace_file(disk_, file, encode(content));
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure) throw Error(*failure);
}

void SavedRevocations::add(const Revocations& more, bool in_doubt) const {
  Content content = read();
  content.list.merge(more.encode(), keys_);
  content.in_doubt |= in_doubt;
  if (!hold(content)) write(content);
}

}  // namespace tidemark
