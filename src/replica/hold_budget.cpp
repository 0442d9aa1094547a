#include "replica/hold_budget.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "replica/alarm.h"
#include "replica/held_memory.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr uint64_t kLeastDiskBudget = uint64_t{256} << 20;
constexpr size_t kMostPins = 16384;
constexpr size_t kMostHoldersOfAPin = 64;
// Pins and backups keep only pages that existed when the last of them began. So refusing newcomers bounds
// them at this part of the budget and one more copy of the data, and none has to be ended.
constexpr double kRefuseAbove = 0.75;
// Transfers behind a pin or a backup are ended only above this, or they would starve for as long as it lasts.
constexpr double kMostBesidePromised = 2;
// For this long a transfer is no company, so that it does not end a lone holder.
constexpr Duration kBrief = std::chrono::seconds(5);

double part_of(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

uint64_t data_bytes(const StoreStats& stats) {
  return stats.file_bytes - std::min(stats.file_bytes, stats.held_disk_bytes);
}

std::optional<Digest> slice_of(const Snapshot& snapshot) { return slice_hash_of(slice_in(snapshot.label())); }

}  // namespace

bool HoldBudget::Pin::has_ended(Instant now) const {
  return expiry <= now &&
         std::ranges::all_of(shares, [now](const auto& share) { return share.second.expiry <= now; }) &&
         std::ranges::all_of(holders, [now](const auto& held) { return held.second <= now; });
}

void HoldBudget::pin(const SnapshotPtr& snapshot, Duration ttl, const std::string& user) {
  const std::lock_guard lock(mutex_);
  if (!pins_.contains(snapshot->version())) require_room();
  Pin& pin = pins_[snapshot->version()];
  if (pin.snapshot && slice_of(*pin.snapshot) != slice_of(*snapshot)) pin.earlier.push_back(pin.snapshot);
  pin.snapshot = snapshot;
  Share& share = pin.shares[user];
  share = {share.pins + 1, std::max(share.expiry, deadline_in(clock_, ttl))};
}

bool HoldBudget::unpin(Version version, const std::string& user) {
  decltype(pins_)::node_type ended;  // freed after the lock
  const std::lock_guard lock(mutex_);
  const auto found = pins_.find(version);
  if (found == pins_.end()) return false;
  Pin& pin = found->second;
  const auto share = pin.shares.find(user);
  if (share == pin.shares.end()) return false;
  const bool lasted = !pin.has_ended(clock_.now());
  if (--share->second.pins == 0) pin.shares.erase(share);
  if (pin.has_ended(clock_.now())) ended = pins_.extract(found);
  return lasted;
}

SnapshotPtr HoldBudget::pinned(Version version, const IsEnough& is_enough, Duration renewal,
                               std::optional<uint64_t> holder) {
  const std::lock_guard lock(mutex_);
  const auto found = pins_.find(version);
  if (found == pins_.end() || found->second.has_ended(clock_.now())) {
    fail(Code::kExpired, "version {} is not pinned on this node; PIN again and start over", version);
  }
  Pin& pin = found->second;
  const Instant expiry = deadline_in(clock_, renewal);
  if (holder)
    std::erase_if(pin.holders, [now = clock_.now()](const auto& held) { return held.second <= now; });
  if (holder && (pin.holders.contains(*holder) || pin.holders.size() < kMostHoldersOfAPin)) {
    pin.holders[*holder] = expiry;
  } else {
    pin.expiry = std::max(pin.expiry, expiry);
  }
  // They agree on the keys that they share, and an earlier one has held those for longer.
  for (const SnapshotPtr& earlier : pin.earlier) {
    const SlicePtr slice = slice_in(earlier->label());
    if (is_enough && (!slice || is_enough(slice->ranges()))) return earlier;
  }
  return pin.snapshot;
}

std::shared_ptr<void> HoldBudget::hold(Version version, Task let_go, bool transfer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(holds_, [](const auto& hold) { return hold.second.let_go.expired(); });
  // A pin can last a week, and transfers may never cease, so a backup waits only for another.
  if (!transfer && !std::ranges::all_of(holds_ | std::views::values, &Hold::transfer)) require_room();
  auto token = std::make_shared<Task>(std::move(let_go));
  holds_.emplace(version, Hold{token, clock_.now() + (transfer ? kBrief : Duration()), transfer});
  return token;
}

void HoldBudget::lend_to_pins(Store& store, const SnapshotPtr& mended, const std::vector<Damage>& parts) {
  const std::vector<Version> lacking = lend_version(mended);
  if (lacking.empty()) return;
  const uint64_t page_bytes = store.geometry().page_size;
  for (const Damage& part : parts) {
    // Without the lock, since it may wait for the disk.
    const SnapshotPtr copy = store.repairs().copy_mended(*mended, part, room_for_copies() / page_bytes);
    if (!copy) continue;
    Snapshot::lend_pages(copy);
    const std::lock_guard lock(mutex_);
    const uint64_t bytes = mended_copies_.emplace_back(copy, copy->most_pages() * page_bytes).second;
    disk_left_ -= std::min(disk_left_, bytes);
    for (const Version version : lacking) {
      if (const auto pin = pins_.find(version); pin != pins_.end()) pin->second.mended_copies.push_back(copy);
    }
  }
}

std::vector<Version> HoldBudget::lend_version(const SnapshotPtr& mended) {
  const std::lock_guard lock(mutex_);
  std::vector<Version> lacking;
  for (auto& [version, pin] : pins_) {
    // Each costs as much as another pin.
    if (refusing_ && !pin.lenders.empty()) {
      lacking.push_back(version);
    } else {
      pin.lenders.push_back(mended);
    }
  }
  if (lacking.size() < pins_.size()) Snapshot::lend_pages(mended);
  return lacking;
}

uint64_t HoldBudget::room_for_copies() {
  const std::lock_guard lock(mutex_);
  return disk_left_;
}

void HoldBudget::review(const StoreStats& stats, const BytesByVersion& held_disk, uint64_t disk_share) {
  Ended ended;
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(pins_, [now = clock_.now()](const auto& pin) { return pin.second.has_ended(now); });
    std::erase_if(holds_, [](const auto& hold) { return hold.second.let_go.expired(); });
    std::erase_if(mended_copies_, [](const auto& copy) { return copy.first.expired(); });
    const size_t holders = versions_held();
    const uint64_t disk_bytes = holders_part(held_disk);
    const double of_budget = holders == 0 ? 0 : spent(stats, disk_bytes);
    const double of_spare_disk = part_of(disk_bytes, std::max<uint64_t>(disk_share, 1));
    const uint64_t chosen = options_.tuning.hold_budget_bytes;
    const uint64_t most = chosen != 0 ? std::min(chosen, disk_share) : disk_share;
    disk_left_ = most - std::min(most, disk_bytes);
    part_used_ = part_of(disk_bytes, std::max<uint64_t>(most, 1));
    // A newcomer can come to cost a copy of the data. If the chosen budget has room for one, that is set
    // aside.
    const bool reserved = chosen > data_bytes(stats) && disk_bytes + data_bytes(stats) > chosen;
    // A transfer loses little by being ended, so nobody is refused for its sake.
    refusing_ = (reserved || std::max(of_budget, of_spare_disk) > kRefuseAbove) && !oldest_is_transfer();

    // Only a few at a time: the next review shows what that freed.
    size_t count = 0;
    if (chosen != 0 && holders > 0 && disk_bytes > chosen) {
      count = end_oldest(1 + holders / 8, true, ended);
    } else if (of_spare_disk > 1) {
      count = end_oldest(1 + holders / 8, true, ended, spared_from_);
    } else if (of_budget > 1 &&
               holders > 1) {  // one holder costs at most a copy of the data, and of the cache
      count = end_oldest(1 + holders / 8, false, ended);
      if (count == 0 && of_budget > kMostBesidePromised) count = end_transfers(ended);
    }
    if (count == 0) return;
    spdlog::warn(
        "old versions keep {} MiB of disk and {} MiB of memory, where the disk can spare {} MiB, which is "
        "too much; ended the {} oldest pins, backups or transfers early",
        disk_bytes >> 20, stats.held_memory_bytes >> 20, disk_share >> 20, count);
  }
  for (const auto& let_go : ended) (*let_go)();
}

uint64_t HoldBudget::disk_bytes(const BytesByVersion& held_disk) {
  const std::lock_guard lock(mutex_);
  return holders_part(held_disk);
}

std::vector<HeldSpan> HoldBudget::own(std::vector<HeldSpan> spans) {
  const std::lock_guard lock(mutex_);
  const std::map<Version, Version> lent = lent_versions();
  const auto is_held = [&](Version version) {
    return pins_.contains(version) || holds_.contains(version) || lent.contains(version);
  };
  std::erase_if(spans, [&](const HeldSpan& span) { return !is_held(span.oldest) || !is_held(span.newest); });
  for (HeldSpan& span : spans) {
    for (auto each = lent.lower_bound(span.oldest); each != lent.upper_bound(span.newest); ++each)
      span.oldest = std::min(span.oldest, each->second);
  }
  return spans;
}

bool HoldBudget::give_back(uint64_t bytes, const std::vector<HeldSpan>& spans) {
  Ended ended;
  {
    const std::lock_guard lock(mutex_);
    std::vector<Version> promised;
    for (const auto& [version, pin] : pins_) promised.push_back(version);
    for (const auto& [version, hold] : holds_) {
      if (!hold.transfer) promised.push_back(version);
    }
    std::ranges::sort(promised);
    const std::optional<HeldSpan> run = holds_to_end(spans, promised, bytes);
    if (!run) return false;
    pins_.erase(pins_.lower_bound(run->oldest), pins_.upper_bound(run->newest));
    const auto end = holds_.upper_bound(run->newest);
    for (auto hold = holds_.lower_bound(run->oldest); hold != end;) end_hold(hold++, ended);
    spdlog::warn(
        "a change needs the {} MiB of disk that versions {} to {} keep; ended their pins, backups or "
        "transfers early",
        run->bytes >> 20, run->oldest, run->newest);
  }
  for (const auto& let_go : ended) (*let_go)();
  return true;
}

void HoldBudget::end_hold(std::multimap<Version, Hold>::iterator hold, Ended& ended) {
  if (auto let_go = holds_.extract(hold).mapped().let_go.lock()) ended.push_back(std::move(let_go));
}

size_t HoldBudget::end_oldest(size_t count, bool promised_too, Ended& ended, Version before) {
  size_t done = 0;
  for (; done < count && (promised_too || oldest_is_transfer()); ++done) {
    if ((oldest_is_pin() ? pins_.begin()->first : holds_.begin()->first) >= before) break;
    if (oldest_is_pin()) {
      pins_.erase(pins_.begin());
    } else {
      // Nothing is freed while another transfer holds that version.
      const Version version = holds_.begin()->first;
      do end_hold(holds_.begin(), ended);
      while (!holds_.empty() && holds_.begin()->first == version && oldest_is_transfer());
    }
  }
  return done;
}

// Those of one version may always run beside the pins, which can last a week.
size_t HoldBudget::end_transfers(Ended& ended) {
  const std::vector<Version> versions = versions_of_transfers();
  size_t done = 0;
  for (size_t i = 0; i + 1 < versions.size() && i <= versions.size() / 8; ++i) {
    for (; holds_.contains(versions[i]); ++done) end_hold(holds_.find(versions[i]), ended);
  }
  return done;
}

std::vector<Version> HoldBudget::versions_of_transfers() const {
  std::set<Version> versions;
  for (const auto& [version, hold] : holds_) {
    if (hold.counts_from <= clock_.now() && !pins_.contains(version)) versions.insert(version);
  }
  for (const auto& [version, hold] : holds_) {
    if (!hold.transfer) versions.erase(version);
  }
  return {versions.begin(), versions.end()};
}

// Holders of one version keep the same pages, so they count as one.
size_t HoldBudget::versions_held() const {
  size_t versions = pins_.size();
  std::optional<Version> counted;
  for (const auto& [version, hold] : holds_) {
    if (hold.counts_from > clock_.now() || pins_.contains(version)) continue;
    if (std::exchange(counted, version) != version) ++versions;
  }
  return versions;
}

bool HoldBudget::oldest_is_pin() const {
  return holds_.empty() || (!pins_.empty() && pins_.begin()->first <= holds_.begin()->first);
}

bool HoldBudget::oldest_is_transfer() const { return !oldest_is_pin() && holds_.begin()->second.transfer; }

void HoldBudget::require_room() const {
  if (refusing_ || pins_.size() >= kMostPins) {
    fail(Code::kNoSpace, "the budget for old versions is spent; try again when a pin or a backup has ended");
  }
}

std::map<Version, Version> HoldBudget::lent_versions() const {
  std::map<Version, Version> lent;
  for (const auto& [version, pin] : pins_) {
    for (const SnapshotPtr& lender : pin.lenders) lent.emplace(lender->version(), version);
  }
  return lent;
}

uint64_t HoldBudget::holders_part(const BytesByVersion& held_disk) const {
  const std::map<Version, Version> lent = lent_versions();
  uint64_t total = 0;
  // A read can keep one a moment longer than its pins.
  for (const auto& [copy, bytes] : mended_copies_) total += pins_.empty() || copy.expired() ? 0 : bytes;
  auto pin = pins_.begin();
  for (const auto& [version, bytes] : held_disk) {
    while (pin != pins_.end() && pin->first < version) ++pin;
    if ((pin != pins_.end() && pin->first == version) || holds_.contains(version) || lent.contains(version))
      total += bytes;
  }
  return total;
}

double HoldBudget::spent(const StoreStats& stats, uint64_t disk_bytes) const {
  const uint64_t chosen = options_.tuning.hold_budget_bytes;
  const uint64_t disk = chosen != 0 ? chosen : std::max(kLeastDiskBudget, data_bytes(stats));
  const uint64_t memory = held_memory_budget(options_.store.cache_bytes);
  return std::max(part_of(disk_bytes, disk), part_of(stats.held_memory_bytes, memory));
}

}  // namespace tidemark
