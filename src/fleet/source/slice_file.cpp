#include "fleet/source/slice_file.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "fleet/frames.h"

namespace tidemark {
namespace {

// Each takes four syncs, for which a stop and a new definition have to wait.
constexpr size_t kSavedAtOnce = 32;

}  // namespace

SliceFile::SliceFile(const FleetContext& context, RevocationFile& revocations)
    : context_(context),
      revocations_(revocations),
      files_(context.environment.disk, context.replica.options(), context.replica.keys()),
      catalog_(context.slices) {
  const SavedSlices::Found found = files_.read();
  catalog_.merge(found.catalog);
  catalog_.drop_removed(context.revoked);
  if (context.id != 0) catalog_.drop_retired(context.replica.keys());
  count_ = catalog_.all().size();
  on_disk_ = found.catalog.ranks();
  for (const SliceId id : found.uneven) on_disk_[id] = {};
  // Its ship could bring back an earlier definition, which this node would sign.
  if (context.id == 0 &&
      !std::ranges::all_of(found.lost, [&](SliceId id) { return context.revoked.removes(id); }))
    revocations.doubt();
  revocations.on_growth([this] { review(); });
  // Not save(), whose work would outlive a node that fails to open.
  if (some_unsaved().empty()) saved_changes_ = catalog_.changes();
}

SliceFile::~SliceFile() {
  if (const auto written = attempt([&] { files_.write(some_unsaved()); }); !written)
    spdlog::warn("the slices' latest definitions cannot be saved: {}", written.error().what());
}

void SliceFile::define(SignedSlice definition, Done<void> done) {
  TIDEMARK_CHECK(!defining_);
  defining_.emplace(std::move(definition), std::move(done));
  save();
}

void SliceFile::merge(const std::vector<std::string>& definitions) {
  for (const std::string& each : definitions) {
    if (const auto news = catalog_.news_in(each, context_.replica.keys(), context_.revoked)) adopt(*news);
  }
  if (!definitions.empty()) review();
}

bool SliceFile::learn_from(const Position& position) {
  // The holder of a slice keeps only a definition that is later than its data's.
  if (context_.replica.options().slice != kWholeDatabase) {
    const SealedPtr own = context_.replica.newest();
    if (!own || !supersedes(position.slice, own->position.slice)) return false;
  }
  const auto news = catalog_.news_in(position, context_.revoked);
  if (!news) return false;
  adopt(*news);
  spdlog::info("took a later definition of the slice {} from its follower",
               printable(position.slice->name()));
  review();
  return true;
}

void SliceFile::drop_retired() {
  catalog_.drop_retired(context_.replica.keys());
  review();
}

void SliceFile::adopt(const SignedSlice& definition) {
  if (!is_contested_ || !is_contested_(*definition.slice)) return catalog_.add(definition);
  spdlog::error(
      "a follower has a definition of the slice {} that this primary has forgotten, as after a rollback. It "
      "may be older or newer than the primary's own, so the tokens are on hold",
      printable(definition.slice->name()));
  // A crash must not leave the definition without the doubt.
  revocations_.doubt([this, definition](const std::expected<void, Error>& saved) {
    if (!saved || context_.revoked.removes(definition.slice->id())) return;
    catalog_.add(definition);
    review();
  });
}

std::optional<SliceExchange> SliceFile::exchange_on(const Link& link, bool pushes) const {
  if (link.peer().slice != kWholeDatabase || context_.replica.options().slice != kWholeDatabase)
    return std::nullopt;
  return SliceExchange(catalog_, pushes);
}

void SliceFile::tell(std::optional<SliceExchange>& exchange, Link& link, std::optional<size_t> share) const {
  if (!exchange || link.unsent_bytes() > context_.tuning.window_bytes) return;
  std::optional<SliceNews> news = exchange->next(context_.now(), saved(), share);
  if (!news) return;
  // In short frames, so that a brief contact keeps what it has carried.
  const size_t frame_bytes = affordable_to_lose(link.wire_bytes().sent, context_.tuning.piece_bytes);
  size_t bytes = 0;
  for (std::string& definition : std::exchange(news->definitions, {})) {
    if (bytes >= frame_bytes) {
      link.send(encode_frame(SliceNews{.digest = news->digest,
                                       .saved = news->saved,
                                       .definitions = std::exchange(news->definitions, {})}));
      bytes = 0;
    }
    bytes += news->definitions.emplace_back(std::move(definition)).size();
  }
  link.send(encode_frame(std::move(*news)));
}

void SliceFile::take(std::optional<SliceExchange>& exchange, SliceNews news) {
  if (!exchange) fail(Code::kCorrupt, "slices' definitions came on the link of a slice");
  merge(news.definitions);
  exchange->take(std::move(news));
  review();
}

void SliceFile::review() {
  count_ = catalog_.all().size();
  save();
  for (const auto& listener : listeners_) context_.loop.post(listener);
}

SavedSlices::Changes SliceFile::some_unsaved() const {
  SavedSlices::Changes changes;
  for (const auto& [id, definition] : catalog_.all()) {
    const auto saved = on_disk_.find(id);
    if (changes.size() < kSavedAtOnce && (saved == on_disk_.end() || saved->second != definition.rank()))
      changes.emplace(id, definition);
  }
  for (const auto& [id, rank] : on_disk_) {
    if (changes.size() < kSavedAtOnce && !catalog_.all().contains(id)) changes.emplace(id, std::nullopt);
  }
  return changes;
}

void SliceFile::save() {
  if (saving_ || (saved() && !defining_)) return;
  SavedSlices::Changes changes = some_unsaved();
  std::optional<Defining> own = std::exchange(defining_, std::nullopt);
  if (own) changes[own->definition.slice->id()] = own->definition;
  if (changes.empty()) {
    saved_changes_ = catalog_.changes();
    return;
  }
  saving_ = true;
  context_.offload(
      context_.saves, [this, changes] { files_.write(changes); },
      [this, changes, own = std::move(own)](const std::expected<void, Error>& result) mutable {
        if (own && result && !context_.revoked.removes(own->definition.slice->id()))
          catalog_.add(own->definition);
        finish_save(changes, result);
        if (own) own->done(result);
      });
}

void SliceFile::finish_save(const SavedSlices::Changes& changes, const std::expected<void, Error>& result) {
  // After a failure either copy may have a definition that was refused, which the next save takes back.
  for (const auto& [id, definition] : changes) {
    on_disk_[id] = result && definition ? definition->rank() : SignedSlice::Rank();
    if (result && !definition) on_disk_.erase(id);
  }
  saved_changes_.reset();
  if (!std::exchange(failed_, !result) && !result)
    spdlog::warn("the slices' definitions cannot be saved yet: {}", result.error().what());
  context_.loop.post_after(result ? Duration() : context_.tuning.report_interval, [this] {
    saving_ = false;
    review();
  });
}

}  // namespace tidemark
