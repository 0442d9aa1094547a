#include "store/room_policy.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "io/disk.h"

namespace tidemark {
namespace {

// Changes wait at four allowances, so the log never takes more than a quarter.
constexpr uint64_t kLogAllowances = 16;

// What a commit must leave, in shares. The cleaner needs three to empty a segment, and room for its pages'
// parents. A range delete that drops much needs only its checkpoint, so it may take what the cleaner leaves.
// A share is a segment, or down to half of one in a small tree.
constexpr uint64_t kTreeBytesPerShare = 128;
constexpr uint64_t kLeftByPut = 4;
constexpr uint64_t kLeftByDelete = 3;
constexpr uint64_t kCleanerFloorsPerShare = 2;
constexpr uint64_t kRangeDeleteFloorsPerShare = 4;
constexpr uint64_t kPageBytesPerChild = 80;
constexpr uint64_t kTreeBytesPerParentByte = 32;
constexpr uint64_t kHeaderBytesPerSegment = 32;  // in both copies
constexpr uint64_t kMuchSegments = 2;
// Scattered deletes turn room into waste, of which there must be this part before the cleaner gains by it. So
// a put leaves that much more, in room and waste together.
constexpr uint64_t kTreeBytesPerSlack = 25;

// The margin that overwrites need, which the ids give way to: a tenth of the pages, and these segments.
constexpr uint64_t kMarginSegments = 16;
// They begin to do so this far from the reserve, so that no small commit has to wait for that.
constexpr uint64_t kSegmentsLeftByIds = 4;

// A group's put leaves this much more, since its record cannot be refused when a log's file fails to grow.
constexpr uint64_t kLeftForLogs = uint64_t{1} << 20;
// An entry lies in two logs and in pages.
constexpr uint64_t kCopiesOfAnEntry = 3;
// Small commits make far more bytes of pages, which a standby's room shows only once it has applied them.
constexpr uint64_t kRoomPerUnappliedByte = 16;
// Applied entries only spare a member that lags a copy, and a standby's do so only after a takeover.
constexpr uint64_t kRoomPerEntryByte = 4;
constexpr uint64_t kRoomPerEntryByteOnStandby = 16;
constexpr uint64_t kEntryFiles = 4;

uint64_t less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

}  // namespace

uint64_t StoreRoom::share() const {
  return std::clamp(saved_bytes / kTreeBytesPerShare, segment_bytes / 2, segment_bytes);
}

uint64_t StoreRoom::parent_bytes(uint64_t pages) const {
  const uint64_t children = page_bytes / kPageBytesPerChild;
  uint64_t level = saved_pages / children;
  uint64_t parents = std::min(pages, level);
  // Those above are written twice.
  while ((level /= children) != 0) parents += 2 * std::min(pages, level);
  return parents * page_bytes;
}

uint64_t StoreRoom::for_parents() const {
  const uint64_t pages = saved_pages * segment_bytes / (saved_bytes + 1);
  return std::min(parent_bytes(pages), saved_bytes / kTreeBytesPerParentByte);
}

uint64_t StoreRoom::for_headers() const { return file_bytes / segment_bytes * kHeaderBytesPerSegment; }

uint64_t StoreRoom::pages_for_cleaner(uint64_t unsaved_pages) const {
  return less(less(bytes, share() / kCleanerFloorsPerShare + for_headers()) / page_bytes, unsaved_pages);
}

uint64_t StoreRoom::left_by(Use use) const {
  if (use == Use::kFreesMuch) return share() / kRangeDeleteFloorsPerShare + for_headers();
  return (use == Use::kAdds ? kLeftByPut : kLeftByDelete) * share() + for_parents() + for_headers();
}

uint64_t StoreRoom::reserve(Use use) const {
  return left_by(use) + (use == Use::kAdds ? less(saved_bytes / kTreeBytesPerSlack, waste) : 0);
}

// The pages count at their full size, since nobody knows yet how well they compress.
uint64_t StoreRoom::needed_by(Use use, uint64_t record_bytes, uint64_t pages) const {
  return reserve(use) + record_bytes + pages * page_bytes;
}

uint64_t StoreRoom::as_entry(Use use, uint64_t record_bytes) {
  return 2 * record_bytes + (use == Use::kAdds ? kLeftForLogs : 0);
}

bool StoreRoom::has_working_room(uint64_t record_bytes, uint64_t pages) const {
  return bytes >= left_by(Use::kAdds) + record_bytes + pages * page_bytes;
}

uint64_t StoreRoom::log_allowance(uint64_t log_bytes) const {
  return std::max((bytes + log_bytes) / kLogAllowances, segment_bytes / 4);
}

uint64_t StoreRoom::beyond_margin(uint64_t id_bytes, uint64_t segments) const {
  const uint64_t all_waste = less(segments * segment_bytes, saved_bytes);
  const uint64_t margin = saved_bytes / 10 + kMarginSegments * segment_bytes;
  return less(bytes + all_waste + id_bytes, margin);
}

uint64_t StoreRoom::id_allowance(uint64_t id_bytes, uint64_t segments, uint64_t wanted) const {
  const uint64_t most = bytes + id_bytes;
  const uint64_t left =
      std::max(reserve(Use::kAdds) + kSegmentsLeftByIds * segment_bytes, wanted <= most ? wanted : 0);
  return std::max(beyond_margin(id_bytes, segments), less(most, left));
}

StoreRoom::Use StoreRoom::use_of(bool puts, bool deletes_a_range, uint64_t dropped_pages) const {
  if (puts) return Use::kAdds;
  return deletes_a_range && is_much(dropped_pages) ? Use::kFreesMuch : Use::kDeletes;
}

bool StoreRoom::is_much(uint64_t dropped_pages) const {
  return dropped_pages >= std::min(kMuchSegments * segment_bytes / page_bytes, saved_pages / 2);
}

uint64_t StoreRoom::left_by_tree(uint64_t added, uint64_t dropped) const {
  if (added > dropped) return left_by(Use::kAdds);
  return is_much(dropped - added) ? 0 : left_by(Use::kDeletes);
}

uint64_t room_for_entry(uint64_t record_bytes, uint64_t unapplied_bytes, bool adds) {
  return kCopiesOfAnEntry * record_bytes + kRoomPerUnappliedByte * unapplied_bytes +
         (adds ? kLeftOnStandbyByPut : kLeftOnStandbyByDelete);
}

uint64_t room_for_logged_transfer(uint64_t log_bytes, uint64_t page_bytes) {
  return log_bytes + 2 * page_bytes;
}

uint64_t old_log_allowance(uint64_t room) { return room / kLogAllowances; }

RoomOffer::Cost RoomOffer::cost_of(uint64_t wanted) const {
  const uint64_t lacking = less(wanted, free);
  if (lacking == 0) return Cost::kNothing;
  if (lacking <= spare) return Cost::kSpare;
  return lacking - spare <= held ? Cost::kHolds : Cost::kTooMuch;
}

uint64_t DiskFacts::room() const { return less(room_in(file_system) + free_segments, unsaved_stored); }

RoomShares share_room(const RoomFacts& facts) {
  const DiskFacts& disk = facts.disk;
  const uint64_t outside = room_in(disk.file_system);
  const uint64_t room = disk.room();
  // Under a quota, or where the file system cannot say, only a write finds the disk full. That is not kept
  // beyond the wait, since an idle node makes no write that would refute it.
  const bool refuted = disk.write_failed && facts.wish.bytes != 0 && room >= facts.wish.bytes;
  RoomShares shares{.offer = {refuted ? 0 : room, facts.entries + facts.spools, facts.holds}};

  // Nothing gives way to a change that would not fit even so.
  const uint64_t wanted = shares.offer.could_have(facts.wish.bytes) ? facts.wish.bytes : 0;
  const uint64_t lacking = less(wanted, shares.offer.free);

  shares.entries = lacking != 0 ? 0 : room / (facts.standby ? kRoomPerEntryByteOnStandby : kRoomPerEntryByte);
  shares.entry_file = std::max(shares.entries / kEntryFiles, kLeastEntryFile);

  // Spools and holds leave commits what the next checkpoint needs, and half of the rest.
  const uint64_t for_spools = facts.spools + (refuted && lacking != 0 ? 0 : outside);
  shares.spools = less(for_spools, disk.unsaved + std::max(disk.reserve, wanted)) / 2;
  // A hold was promised its time, so on a large disk it leaves only what two more checkpoints need.
  const uint64_t for_holds = less(facts.charged_to_holds + less(outside, disk.reserve), disk.unsaved);
  shares.holds = for_holds - std::min(for_holds / 2, 2 * facts.largest_checkpoint);

  // Only what has really come back counts here, so no estimate can end a hold in vain.
  if (facts.wish.last_resort && lacking <= facts.holds) shares.asked_of_holds = lacking;
  return shares;
}

std::optional<HeldSpan> holds_to_end(std::vector<HeldSpan> spans, std::span<const Version> promised,
                                     uint64_t bytes) {
  const auto promises_in = [&](const HeldSpan& run) {
    return std::ranges::upper_bound(promised, run.newest) - std::ranges::lower_bound(promised, run.oldest);
  };
  std::set<Version> starts;
  for (const HeldSpan& span : spans) starts.insert(span.oldest);
  std::ranges::sort(spans, {}, &HeldSpan::newest);
  std::optional<HeldSpan> best;
  for (const Version start : starts) {
    HeldSpan run{start, start};
    for (auto span = spans.begin(); span != spans.end() && run.bytes < bytes; ++span) {
      if (span->oldest >= start) run = {start, span->newest, run.bytes + span->bytes};
    }
    if (run.bytes < bytes) break;
    if (!best || promises_in(run) < promises_in(*best)) best = run;
  }
  return best;
}

std::vector<RoomWish> wishes_for_group(std::span<const RoomOffer> members, RoomWish wish,
                                       const IsQuorum& is_quorum) {
  const auto cost = [&](size_t i) { return members[i].cost_of(wish.bytes); };
  std::vector<bool> chosen;
  for (const RoomOffer& member : members) chosen.push_back(member.could_have(wish.bytes));
  if (!chosen.front() || !is_quorum(chosen)) return {};
  std::vector<size_t> standbys(members.size() - 1);
  std::iota(standbys.rbegin(), standbys.rend(), 1);
  std::ranges::stable_sort(standbys, std::greater(), cost);
  for (const size_t dearest : standbys) {
    chosen[dearest] = false;
    if (!is_quorum(chosen)) chosen[dearest] = true;
  }

  // One member's holds end only once those of each other are all that it still lacks.
  for (size_t i = 0; i < members.size(); ++i) {
    if (chosen[i] && less(wish.bytes, members[i].free) > members[i].held) wish.last_resort = false;
  }
  std::vector<RoomWish> wishes(members.size());
  for (size_t i = 0; i < members.size(); ++i) {
    if (chosen[i]) wishes[i] = wish;
  }
  return wishes;
}

}  // namespace tidemark
