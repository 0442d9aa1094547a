#include "replica/follower/shortcut.h"

#include <spdlog/spdlog.h>

#include "replica/annex.h"
#include "replica/body_header.h"
#include "replica/logged_step.h"
#include "transfer/body_file.h"
#include "transfer/encoder.h"
#include "transfer/rebuilder.h"

namespace tidemark {

void ShortcutWriter::note_step(Version version, uint64_t pages) {
  const std::lock_guard lock(mutex_);
  steps_.emplace_back(version, pages);
}

void ShortcutWriter::review(const StoreStats& stats, const PublicKey& key, const Sealed& newest) {
  const uint64_t to_replay = pages_after(std::max(written_, stats.saved_version));
  const uint64_t distinct = stats.unsaved_bytes / newest.position.header.page_size;
  const Version version = newest.position.version();
  try {
    if (to_replay >= std::max(options_.tuning.replay_pages, distinct) && version > stats.saved_version) {
      written_ = version;
      write(stats.saved_version, key, newest);
    } else if (written_ != 0 && written_ <= stats.saved_version) {
      written_ = 0;
      disk_.remove(options_.directory / kShortcutFile);
    }
  } catch (const Error& error) {
    spdlog::debug("no shortcut was saved, so a restart would take longer: {}", error.what());
  }
}

uint64_t ShortcutWriter::pages_after(Version version) {
  const std::lock_guard lock(mutex_);
  while (!steps_.empty() && steps_.front().first <= version) steps_.pop_front();
  uint64_t pages = 0;
  for (const auto& step : steps_) pages += step.second;
  return pages;
}

void ShortcutWriter::write(Version floor, const PublicKey& key, const Sealed& newest) {
  const Path path = options_.directory / kShortcutFile;
  const Path unfinished = Path(path) += ".new";
  const auto file = disk_.open(unfinished, Open::kCreate);
  file->truncate(0);
  std::string header = BodyHeader{key, {newest.position, newest.position.lineage->point_at(floor)}}.encode();
  put_fixed(header, newest.snapshot->label().restore_id);
  BodyFileWriter writer(sink_into(*file), BodyFileKind::kDelta, header);
  for (Encoder encoder(newest.snapshot, Floors(floor)); !encoder.done();) {
    writer.append(pack(encoder.next().raw, Effort::kFast));
  }
  writer.finish();
  file->sync();
  disk_.rename(unfinished, path);
}

Target ShortcutReplay::replay(Draft& draft, Bytes step) {
  std::optional<Target> reached;
  if (!std::exchange(tried_, true)) reached = take(draft);
  if (!skipping_to_) return build_step(draft, step, threads_);
  if (header_of_step(step) == skipping_to_) skipping_to_.reset();
  return reached.value_or(Target{draft.base().root(), draft.base().label()});
}

std::optional<Target> ShortcutReplay::take(Draft& draft) {
  const auto file = disk_.open(path_, Open::kRead);
  BodyFileReader reader(source_from(*file), BodyFileKind::kDelta);
  ByteReader fields(reader.header());
  const auto [key, offer] = BodyHeader::decode(fields);
  const Version base = draft.base().version();
  if (base < offer.base.version || base >= offer.target.version()) return std::nullopt;
  Rebuilder rebuilder(draft);
  while (const auto packed = reader.next()) rebuilder.apply(unpack(*packed), threads_);
  if (!rebuilder.done()) fail(Code::kCorrupt, "the shortcut ends before its root");
  skipping_to_ = offer.target.header;
  return Target{rebuilder.root(), label_for(key, offer.target, fields.fixed<uint64_t>())};
}

void ShortcutReplay::require_covered() const {
  if (skipping_to_) fail(Code::kCorrupt, "the log ends before the shortcut's version");
}

}  // namespace tidemark
