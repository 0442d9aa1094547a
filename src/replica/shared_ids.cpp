#include "replica/shared_ids.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace tidemark {
namespace {

// The file is a row of envelopes, each with a batch after its length.
constexpr Envelope kEnvelope{"TIDESIDS"};
constexpr std::string_view kFile = "shared-ids";
// The data needs a short disk more.
constexpr uint64_t kShareOfFreeDisk = 32;

std::string record_of(Bytes batch) {
  return kEnvelope.wrap(std::string(bytes_of(static_cast<uint16_t>(batch.size()))).append(batch));
}

size_t record_bytes(size_t batch_bytes) { return kEnvelope.overhead() + sizeof(uint16_t) + batch_bytes; }

// Of the record with which `rest` begins, unless that is torn or damaged.
std::optional<Bytes> batch_at(Bytes rest, const Path& path) {
  if (rest.size() < record_bytes(0)) return std::nullopt;
  const auto size = load_fixed<uint16_t>(rest.data() + kEnvelope.magic.size() + sizeof kEnvelope.format);
  const auto content = kEnvelope.unwrap(rest.substr(0, record_bytes(size)), path.native());
  return content ? std::optional(content->substr(sizeof size)) : std::nullopt;
}

}  // namespace

SharedIds::SharedIds(Disk& disk, const Path& directory, const PublicKey& key, size_t most_bytes)
    : disk_(disk), path_(directory / kFile), key_(key), most_bytes_(most_bytes) {
  try {
    if (disk.exists(path_)) load();
  } catch (const Error& error) {
    if (error.code() == Code::kInvalid) throw;
    spdlog::warn("going on without the commit IDs in {}: {}", path_.string(), error.what());
    file_is_sound_ = false;
  }
}

void SharedIds::load() {
  const std::string file = read_file(disk_, path_);
  for (size_t at = 0; at < file.size();) {
    const auto batch = batch_at(Bytes(file).substr(at), path_);
    // The checksums do for the rest, once it is clear whose file this is.
    if (batch && batches_.empty() && !IdBatch::signed_by(*batch, key_))
      fail(Code::kCorrupt, "they are another database's");
    if (batch) keep(*batch);
    file_is_sound_ &= batch.has_value();
    at = batch ? at + record_bytes(batch->size()) : file.find(kEnvelope.magic, at + 1);
  }
  file_bytes_ = file.size();
}

bool SharedIds::keep(Bytes batch) {
  const IdBatch head = IdBatch::head_of(batch);
  const auto [added, is_new] = batches_.emplace(head.mark, batch);
  if (!is_new) return false;
  bytes_ += record_bytes(batch.size());
  if (head.previous != IdMark() && !batches_.contains(head.previous)) after_gaps_.insert(head.mark);
  const auto next = std::next(added);
  if (next != batches_.end() && IdBatch::head_of(next->second).previous <= head.mark)
    after_gaps_.erase(next->first);
  for (; bytes_ > most_bytes_; batches_.erase(batches_.begin())) {
    bytes_ -= record_bytes(batches_.begin()->second.size());
    after_gaps_.erase(batches_.begin()->first);
  }
  return true;
}

void SharedIds::share(const IdOutcomes& outcomes, const Lineage& lineage, const PrimaryKey& key) {
  const IdMark last = beyond().after;
  // A replay of the log gives some of them again.
  const std::span rest(std::ranges::find_if(outcomes,
                                            [&](const auto& each) {
                                              const bool conflict =
                                                  each.second.kind == IdOutcome::Kind::kConflict;
                                              return each.second.version + (conflict ? 1 : 0) > last.version;
                                            }),
                       outcomes.end());
  for (const std::string& batch : IdBatch::sign_all(rest, last, lineage, key)) {
    const std::lock_guard lock(mutex_);
    if (keep(batch)) unsaved_.push_back(IdBatch::head_of(batch).mark);
  }
}

void SharedIds::take(Bytes batch) {
  if (!IdBatch::signed_by(batch, key_))
    fail(Code::kCorrupt, "a batch of commit IDs is not signed by this database's key");
  const std::lock_guard lock(mutex_);
  if (keep(batch)) unsaved_.push_back(IdBatch::head_of(batch).mark);
}

void SharedIds::drop_after(Version version) {
  const std::scoped_lock lock(saving_, mutex_);
  while (!batches_.empty() && IdBatch::head_of(batches_.rbegin()->second).first > version) {
    const auto dropped = batches_.extract(std::prev(batches_.end()));
    bytes_ -= record_bytes(dropped.mapped().size());
    after_gaps_.erase(dropped.key());
    file_is_sound_ = false;
  }
}

void SharedIds::save() {
  const std::lock_guard saving(saving_);
  std::unique_lock lock(mutex_);
  const std::vector<IdMark> marks = std::exchange(unsaved_, {});
  lock.unlock();
  if (marks.empty()) return;
  try {
    const size_t room = std::min(most_bytes_, disk_.free_bytes(path_.parent_path()) / kShareOfFreeDisk);
    const bool takes_more =
        file_bytes_ > 0 && file_bytes_ + marks.size() * IdBatch::kMostBytes < 3 * room / 2;
    if (std::exchange(file_is_sound_, false) && takes_more) {
      append(marks);
    } else {
      rewrite(room);
    }
    file_is_sound_ = true;
    warned_ = false;
  } catch (const Error& error) {
    if (!std::exchange(warned_, true))
      spdlog::warn("cannot save commit IDs for a promotion, and will try again: {}", error.what());
    lock.lock();
    unsaved_.push_back(marks.back());
  }
}

void SharedIds::append(const std::vector<IdMark>& marks) {
  std::string records;
  {
    const std::lock_guard lock(mutex_);
    for (const IdMark& mark : marks) {
      if (const auto found = batches_.find(mark); found != batches_.end())
        records += record_of(found->second);
    }
  }
  const auto file = disk_.open(path_, Open::kExisting);
  file->write(file_bytes_, records);
  file->sync();
  file_bytes_ += records.size();
}

void SharedIds::rewrite(size_t room) {
  std::string records;
  for (const std::string& batch : newest({}, kVersionLimit, room)) records += record_of(batch);
  replace_file(disk_, path_, records);
  file_bytes_ = records.size();
}

bool SharedIds::recall_into(Store& store, const Lineage& lineage) const {
  const Version tip = store.current()->version();
  IdOutcomes kept;
  for (const std::string& batch : newest({}, tip, most_bytes_)) {
    const uint64_t epoch = IdBatch::head_of(batch).epoch;
    for (const auto& each : IdBatch::outcomes_of(batch)) {
      if (each.second.version <= tip && lineage.contains({epoch, each.second.version})) kept.push_back(each);
    }
  }
  const size_t count = store.recall_ids(kept);
  if (count > 0) spdlog::info("took {} commit IDs from {}", count, path_.string());
  return count > 0;
}

std::vector<std::string> SharedIds::newest(const IdRange& range, Version up_to, size_t most_bytes) const {
  const std::lock_guard lock(mutex_);
  // Only the first that ends past that version can begin before it.
  auto end = batches_.upper_bound({up_to, UINT64_MAX});
  if (end != batches_.end() && IdBatch::head_of(end->second).first <= up_to) ++end;
  if (end == batches_.end() || range.before < end->first) end = batches_.lower_bound(range.before);
  std::vector<std::string> found;
  size_t bytes = 0;
  for (const auto& [mark, batch] : std::ranges::subrange(batches_.begin(), end) | std::views::reverse) {
    bytes += record_bytes(batch.size());
    if (mark <= range.after || (bytes > most_bytes && !found.empty())) break;
    found.push_back(batch);
  }
  std::ranges::reverse(found);
  return found;
}

std::vector<std::string> SharedIds::oldest(const IdMark& after, Version up_to, size_t most_bytes) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> found;
  size_t bytes = 0;
  for (const auto& [mark, batch] : std::ranges::subrange(batches_.upper_bound(after), batches_.end())) {
    bytes += record_bytes(batch.size());
    if (IdBatch::head_of(batch).first > up_to || (bytes > most_bytes && !found.empty())) break;
    found.push_back(batch);
  }
  return found;
}

IdRange SharedIds::beyond() const {
  const std::lock_guard lock(mutex_);
  return {batches_.empty() ? IdMark() : batches_.rbegin()->first};
}

bool SharedIds::may_lack_some(Version held) const {
  const IdMark last = beyond().after;
  return (last != IdMark() && last.version < held) || gap_before(IdRange().before).has_value();
}

std::optional<IdRange> SharedIds::gap_before(const IdMark& mark) const {
  const std::lock_guard lock(mutex_);
  const auto later = after_gaps_.lower_bound(mark);
  if (later == after_gaps_.begin()) return std::nullopt;
  const auto batch = batches_.find(*std::prev(later));
  if (batch != batches_.begin()) return IdRange{std::prev(batch)->first, batch->first};
  if (bytes_ + IdBatch::kMostBytes > most_bytes_) return std::nullopt;
  return IdRange{{}, batch->first};
}

}  // namespace tidemark
