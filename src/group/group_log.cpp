#include "group/group_log.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "group/codec.h"
#include "store/room_policy.h"

namespace tidemark::group {
namespace {

constexpr uint64_t kEntryOverhead = 128;
constexpr uint64_t kSmallWrite = 256 << 10;
// What malloc adds to an entry and to its record, and the counts of its shared pointer.
constexpr uint64_t kAllocationOverhead = 48;
// The last file stays, unless it is much too large.
constexpr uint64_t kLeftInFiles = 3 * kLeastEntryFile;

}  // namespace

GroupLog::GroupLog(const GroupContext& context, MemberFiles& files, Executor& writer,
                   std::function<void()> on_synced)
    : context_(context),
      files_(files),
      writer_(writer),
      on_synced_(std::move(on_synced)),
      state_(files.state()) {
  for (EntryPtr& entry : files.take_entries()) add(std::move(entry));
  synced_ = handed_ = last();
}

void GroupLog::promise(const std::function<void(MemberState&)>& change) {
  ++promises_;
  note(change);
}

void GroupLog::note(const std::function<void(MemberState&)>& change) {
  change(state_);
  state_changed_ = true;
  write();
}

const Config& GroupLog::config_at(Index index) const {
  const auto later = std::ranges::upper_bound(configs_, index);
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access)
  return later == configs_.begin() ? base().config : at(*std::prev(later))->config.value();
}

Base GroupLog::base_at(Index index) const {
  return {index, term_at(index), version_at(index), config_at(index), chain_at(index)};
}

uint64_t GroupLog::bytes_to(Index index) const {
  return index <= base().index ? base_bytes_ : entries_.at(index - base().index - 1).bytes_so_far;
}

uint64_t GroupLog::memory_to(Index index) const {
  return index <= base().index ? base_memory_ : entries_.at(index - base().index - 1).memory_so_far;
}

std::optional<Index> GroupLog::index_of(Version version) const {
  const Index index = *std::ranges::lower_bound(std::views::iota(base().index, last()), version, {},
                                                [this](Index each) { return version_at(each); });
  return version_at(index) == version ? std::optional(index) : std::nullopt;
}

void GroupLog::add(EntryPtr entry) {
  if (entry->config) configs_.push_back(last() + 1);
  if (entry->record.size() > context_.tuning.kept_bytes / 4) large_.insert(last() + 1);
  const size_t config_bytes = entry->config ? encoded(entry->config).size() : 0;
  const uint64_t bytes = bytes_to(last()) + entry->record.size() + config_bytes + kEntryOverhead;
  const uint64_t memory = memory_to(last()) + entry->record.capacity() + config_bytes + sizeof(Entry) +
                          sizeof(Held) + kAllocationOverhead;
  entries_.push_back({std::move(entry), bytes, memory});
}

void GroupLog::append(EntryPtr entry) {
  // By content, since a machine that is resumed with its memory may draw the same random numbers again.
  Chain chain = chain_at(last());
  const EncodedParts content(entry);
  for (const Bytes part : content.parts()) chain = crc64(part, chain);
  entry->chain = std::max<Chain>(chain, 1);
  put(last() + 1, std::move(entry));
}

void GroupLog::put(Index index, EntryPtr entry) {
  TIDEMARK_CHECK(index > base().index && index <= last() + 1);
  entries_.resize(index - base().index - 1);
  while (!configs_.empty() && configs_.back() >= index) configs_.pop_back();
  synced_ = std::min(synced_, last());
  handed_ = std::min(handed_, last());
  add(std::move(entry));
  write();
}

void GroupLog::trim(Index applied, uint64_t kept_bytes, uint64_t kept_memory) {
  applied = std::min(applied, synced_);
  while (!large_.empty() && *large_.begin() <= std::min(applied, everywhere_)) {
    if (const Index large = large_.extract(large_.begin()).value(); large > base().index) drop_up_to(large);
  }
  if (bytes_between(0, applied) <= kept_bytes + kept_bytes / 4 &&
      memory_between(0, applied) <= kept_memory + kept_memory / 4)
    return;
  Index index = base().index;
  while (bytes_between(index, applied) > kept_bytes || memory_between(index, applied) > kept_memory) ++index;
  drop_up_to(index);
}

void GroupLog::limit_files(uint64_t bytes) {
  file_bytes_ = bytes;
  // Files go only when the state is saved.
  if (bytes <= kLeastEntryFile && !squeezed_ && files_.entry_bytes() > kLeftInFiles)
    note([](MemberState&) {});
}

uint64_t GroupLog::returnable_bytes(Index applied, uint64_t kept_bytes) const {
  if (squeezed_ && bytes_between(0, applied) <= kept_bytes + kept_bytes / 4) return 0;
  const uint64_t bytes = files_.entry_bytes();
  return bytes - std::min(bytes, kept_bytes + bytes_between(applied, last()) + kLeftInFiles);
}

void GroupLog::drop_up_to(Index index) {
  Base next = base_at(index);
  base_bytes_ = bytes_to(index);
  base_memory_ = memory_to(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(index - base().index));
  while (!configs_.empty() && configs_.front() <= index) configs_.pop_front();
  state_.base = std::move(next);
  state_changed_ = true;
  write();
}

bool GroupLog::holds(const Base& base) const {
  return base.index <= state_.base.index || has({{base.term, base.index}, base.chain});
}

bool GroupLog::has(const EntryId& entry) const {
  const auto [term, index] = entry.place;
  if (index < base().index) return term <= base().term;
  if (index > last() || term_at(index) != term) return false;
  return entry.chain == 0 || chain_at(index) == 0 || chain_at(index) == entry.chain;
}

void GroupLog::move_to(const Base& base) {
  if (holds(base)) return;
  entries_.clear();
  configs_.clear();
  entries_dropped_ = true;
  synced_ = handed_ = base.index;
  promise([&](MemberState& state) { state.base = base; });
}

void GroupLog::write() {
  if (writing_ || (!state_changed_ && handed_ == last())) return;
  writing_ = true;
  auto change = std::make_shared<MemberFiles::Change>();
  if (std::exchange(state_changed_, false)) change->state = state_;
  change->drop_entries = std::exchange(entries_dropped_, false);
  change->file_bytes = file_bytes_;
  change->first = handed_ + 1;
  while (handed_ < last()) change->entries.push_back(at(++handed_));
  squeezed_ = change->entries.empty() && (squeezed_ || file_bytes_ <= kLeastEntryFile);
  hand_to_writer(std::move(change), promises_);
}

void GroupLog::hand_to_writer(std::shared_ptr<MemberFiles::Change> change, uint64_t promises) {
  change->urgent = urgent_ || !promised();
  context_.fleet.offload(
      writer_, [this, change] { files_.write(*change); },
      [this, change, promises, began = context_.now()](const std::expected<void, Error>& written) {
        if (written) {
          if (bytes_between(synced_, handed_) <= kSmallWrite) {
            std::shift_left(write_times_.begin(), write_times_.end(), 1);
            write_timed_at_ = context_.now();
            write_times_.back() = write_timed_at_ - began;
          }
          trouble_.clear();
          writing_ = false;
          synced_ = handed_;
          promises_synced_ = promises;
          write();
        } else {
          if (trouble_.empty()) spdlog::error("cannot write the group's log: {}", written.error().what());
          trouble_ = fmt::format("it cannot write the group's log: {}", written.error().what());
          failed_ = written.error().code() != Code::kNoSpace;
          if (!failed_)
            context_.fleet.loop.post_after(context_.tuning.retry,
                                           [=, this] { hand_to_writer(change, promises); });
        }
        on_synced_();
      });
}

}  // namespace tidemark::group
