#include "store/disk/record_file.h"

#include <ranges>

#include "base/per_thread.h"
#include "base/prefetch.h"
#include "store/disk/failed_reads.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

// Stamps miss the changes that overwrite one key. A single interval says less, so it counts only if short.
constexpr Version kAgePerInterval = 12;
// Without its patch, the place of the record below cannot be read ahead, and dropping the page needs a read.
constexpr Version kPatchWorth = 4;
// No block of the disk fits into a smaller gap, so reading across one fetches nothing more.
constexpr uint64_t kWidestGap = 4095;
constexpr uint64_t kMostReadTogether = 128 << 10;

}  // namespace

// Returns whether it has read the record too. A hint would come after the record's own read, and so cost the
// disk two operations.
bool RecordFile::read_around(const Ref& ref, Extent record, Access access, std::span<char> into) {
  if (read_ahead_.was_asked(record)) return false;
  const bool walks = is_once(access) || access == Access::kToAmend || access == Access::kFromFile;
  const std::optional<Extent> window = walks ? read_ahead_.note(record) : std::nullopt;
  // A client's key says little of what is wanted next, and after a start its reads compete with a catch-up's.
  const bool alone = !uses_cache(access) || access == Access::kOffer;
  const Extent wide = window ? *window : alone ? record : widen(ref, record);
  if (wide.offset >= record.end()) file_.prefetch(wide.offset, wide.size);
  if (wide.offset >= record.end() || wide.size <= record.size) return false;
  const uint64_t start = std::min(wide.offset, record.offset);
  std::string bytes(std::max(wide.end(), record.end()) - start, '\0');
  try {
    if (file_.read(start, bytes) < record.end() - start) return false;
  } catch (const Error&) {
    return false;  // The bad sector may be another record's.
  }
  bytes.copy(into.data(), into.size(), record.offset - start);
  return true;
}

bool RecordFile::fill(const Ref& ref, Extent extent, const Reading& reading, std::span<char> into) {
  const Access access = reading.access;
  if (access == Access::kOfferIfFree && !file_.may_be_in_memory(extent.offset, extent.size)) return false;
  if (!waits_for_disk(access)) return file_.read_if_in_memory(extent.offset, into);
  if (read_around(ref, extent, access, into)) return true;
  try {
    if (access != Access::kFromDisk) return file_.read(extent.offset, into) == into.size();
    if (reading.device == nullptr) return file_.read_from_device(extent.offset, into) == into.size();
    return reading.device->read(extent).copy(into.data(), into.size()) == into.size();
  } catch (const Error&) {
    FailedReads::note();
    return false;
  }
}

bool RecordFile::read(StoredRecord& record, const Reading& reading) {
  const Ref ref{.where = record.where};
  record.cached = !ref.bare() && uses_cache(reading.access) && reading.copy == 0 &&
                  cache_.find(ref.place(), record.bytes, !is_once(reading.access));
  if (record.cached) return true;
  if (reading.access == Access::kCachedOnly) return false;
  const Extent extent = layout_.extent(record.where, reading.copy);
  if (extent.size == 0) return false;
  record.bytes.resize(extent.size);
  return fill(ref, extent, reading, record.bytes) && is_sound(record);
}

bool RecordFile::is_sound(const StoredRecord& record) {
  const Ref ref{.where = record.where};
  return ref.bare() || is_sealed(record.bytes, ref.place(), salts_.of(layout_.segment_of(ref.where)));
}

void RecordFile::read_together(std::vector<uint64_t> records,
                               const std::function<void(const StoredRecord&)>& each) {
  std::ranges::sort(records, {}, [&](uint64_t where) { return layout_.extent(where).offset; });
  std::vector<std::pair<Extent, std::span<const uint64_t>>> groups;
  for (size_t next = 0; next < records.size();) {
    const size_t first = next;
    Extent all = layout_.extent(records[next++]);
    for (; next < records.size() && all.size < kMostReadTogether; ++next) {
      const Extent extent = layout_.extent(records[next]);
      if (extent.offset > all.end() + kWidestGap) break;
      all.size = std::max(all.end(), extent.end()) - all.offset;
    }
    if (next - first > 1) file_.prefetch(all.offset, all.size);
    groups.emplace_back(all, std::span(records).subspan(first, next - first));
  }
  std::string bytes;
  for (const auto& [all, group] : groups) {
    bytes.resize(group.size() > 1 ? all.size : 0);
    try {
      if (!bytes.empty()) bytes.resize(file_.read(all.offset, bytes));
    } catch (const Error&) {
      bytes.clear();  // The bad sector is only some records'.
    }
    for (const uint64_t where : group) {
      const Extent extent = layout_.extent(where);
      StoredRecord record{.where = where};
      if (extent.end() <= all.offset + bytes.size())
        record.bytes = bytes.substr(extent.offset - all.offset, extent.size);
      if ((!record.bytes.empty() && is_sound(record)) || read(record, {Access::kOnce})) each(record);
    }
  }
}

bool RecordFile::read_chain(uint64_t where, const Reading& reading, Chain& chain) {
  for (chain.clear(); chain.size() < kLongestChain; where = earlier_record(chain.back().bytes)) {
    if (!read(chain.emplace_back(StoredRecord{.where = where}), reading)) return false;
    if (!Ref{.where = where}.patch()) return true;
  }
  return false;
}

ChainPlaces RecordFile::trace(uint64_t where, Access access) {
  if (const Ref ref{.where = where}; ref.patch() && !ref.childless() && uses_cache(access)) {
    if (ChainPlaces noted = cache_.chains().find(where); !noted.empty()) return noted;
  }
  ChainPlaces places{where};
  while (Ref{.where = places.back()}.patch()) {
    StoredRecord patch{.where = places.back()};
    const auto cached =
        uses_cache(access) ? cache_.earlier_of(Ref{.where = patch.where}.place()) : std::nullopt;
    if (places.size() == kLongestChain || !(cached || read(patch, {access})))
      fail(Code::kCorrupt, "the data file is damaged at byte {}", layout_.extent(patch.where).offset);
    places.push_back(cached ? *cached : earlier_record(patch.bytes));
  }
  return places;
}

boost::unordered_flat_map<uint64_t, uint64_t> RecordFile::earlier_of_all(std::span<const uint64_t> patches) {
  boost::unordered_flat_map<uint64_t, uint64_t> earlier;
  std::vector<uint64_t> lacking;
  in_runs(patches, kExpectedAtOnce, [&](std::span<const uint64_t> run) {
    expect(run, Links::kPatches);
    for (const uint64_t where : run) {
      if (const auto cached = cache_.earlier_of(Ref{.where = where}.place())) {
        earlier.emplace(where, *cached);
      } else {
        lacking.push_back(where);
      }
    }
  });
  read_together(std::move(lacking), [&](const StoredRecord& patch) {
    earlier.emplace(patch.where, earlier_record(patch.bytes));
  });
  return earlier;
}

std::vector<ChainPlaces> RecordFile::trace_all(std::span<const uint64_t> chains) {
  std::vector<ChainPlaces> traced;
  for (const uint64_t where : chains) traced.push_back({where});
  const auto goes_on = [](const ChainPlaces& chain) {
    return !chain.empty() && Ref{.where = chain.back()}.patch();
  };
  while (std::ranges::any_of(traced, goes_on)) {
    std::vector<uint64_t> patches;
    for (const ChainPlaces& chain : traced | std::views::filter(goes_on)) patches.push_back(chain.back());
    const auto earlier = earlier_of_all(patches);
    for (ChainPlaces& chain : traced) {
      if (!goes_on(chain)) continue;
      const auto found = earlier.find(chain.back());
      found == earlier.end() || chain.size() == kLongestChain ? chain.clear()
                                                              : chain.push_back(found->second);
    }
  }
  return traced;
}

void RecordFile::expand(std::span<const StoredRecord> chain, std::string& flat) const {
  std::string& earlier = per_thread<std::string, struct Earlier>();
  expand_whole(codec_, chain.back().bytes, flat);
  for (const StoredRecord& patch : chain | std::views::reverse | std::views::drop(1)) {
    earlier.swap(flat);
    expand_patch(patch.bytes, earlier, flat);
  }
}

void RecordFile::expect(std::span<const uint64_t> chains, Links links) {
  if (!has_cache()) return;
  boost::container::small_vector<uint64_t, kExpectedAtOnce> records(chains.begin(), chains.end());
  for (const uint64_t where : records) cache_.expect(Ref{.where = where}.place());
  for (size_t length = 0; length < kLongestChain && !records.empty(); ++length) {
    for (const uint64_t where : records) {
      const Ref ref{.where = where};
      cache_.prefetch(ref.place(), links == Links::kAll || ref.patch() ? SIZE_MAX : 0);
    }
    size_t left = 0;
    for (const uint64_t where : records) {
      const Ref ref{.where = where};
      // A parent's long chain is traced by its note.
      const bool goes_on = ref.patch() && (ref.childless() || links == Links::kAll);
      const std::optional<uint64_t> earlier = goes_on ? cache_.earlier_of(ref.place()) : std::nullopt;
      if (earlier) cache_.expect(Ref{.where = records[left++] = *earlier}.place());
    }
    records.resize(left);
  }
}

std::optional<uint64_t> RecordFile::first_uncached(uint64_t where) {
  // A patch that has been cut is not contained, and so is read.
  for (size_t length = 0; cache_.contains(Ref{.where = where}.place()); ++length) {
    const Ref ref{.where = where};
    const auto earlier = ref.patch() ? cache_.earlier_of(ref.place()) : std::nullopt;
    if (!earlier || length == kLongestChain) return std::nullopt;
    where = *earlier;
  }
  return where;
}

void RecordFile::prefetch(uint64_t where) {
  if (const std::optional<uint64_t> lacking = first_uncached(where)) ask_around(*lacking);
}

void RecordFile::ask_around(uint64_t where) {
  const Extent record = layout_.extent(where);
  if (record.size == 0) return;
  read_ahead_.note_asked(record);
  const std::optional<Extent> window = read_ahead_.note(record);
  const Extent wide = window ? *window : widen({.where = where}, record);
  if (wide.size != 0) file_.prefetch(wide.offset, wide.size);
}

void RecordFile::ask_for(uint64_t where) {
  if (cache_.contains(Ref{.where = where}.place())) return;
  const Extent record = layout_.extent(where);
  read_ahead_.note_asked(record);
  file_.prefetch(record.offset, record.size);
}

void RecordFile::prefetch_chains(std::vector<uint64_t> chains, Links links) {
  for (size_t length = 0; length < kLongestChain && !chains.empty(); ++length) {
    std::vector<uint64_t> patches;
    in_runs<const uint64_t>(std::exchange(chains, {}), kExpectedAtOnce, [&](std::span<const uint64_t> run) {
      expect(run, Links::kPatches);
      for (const uint64_t where : run) {
        const std::optional<uint64_t> lacking = first_uncached(where);
        const bool patch = lacking && Ref{.where = *lacking}.patch();
        if (patch || (lacking && links == Links::kAll)) ask_around(*lacking);
        if (patch) patches.push_back(*lacking);
      }
    });
    read_together(std::move(patches), [&](const StoredRecord& patch) {
      if (patch.bytes.size() < kPatchHeaderBytes) return;
      keep({&patch, 1});
      chains.push_back(earlier_record(patch.bytes));
    });
  }
}

Version RecordFile::age_of(const Page& page, Version last) {
  std::array<Version, kChangesInAge> latest{};  // newest first
  for (size_t i = 0; i < (page.is_leaf() ? page.count() : page.ref_count()); ++i) {
    Version version = page.is_leaf() ? page.stamp(i) : page.ref(i).birth;
    for (size_t rank = 0; rank < latest.size() && version > latest.back() && version != latest.at(rank);
         ++rank) {
      if (version > latest.at(rank)) std::swap(version, latest.at(rank));
    }
  }
  const Version newest = now(std::max(latest.front(), last));
  return std::min(clock_.between(latest.back(), newest), kAgePerInterval * clock_.between(last, newest));
}

Version RecordFile::now(Version seen) {
  const Version newest = newest_.load(std::memory_order_relaxed);
  if (seen > newest) newest_.store(seen, std::memory_order_relaxed);
  return std::max(seen, newest);
}

void RecordFile::keep(std::span<const StoredRecord> records) {
  for (const StoredRecord& record : records) {
    if (!record.cached) keep(record.where, record.bytes, std::nullopt);
  }
}

// A leaf that hardly compresses would be no cheaper here than as a page.
bool RecordFile::is_worth_caching(uint64_t where) const {
  const Ref ref{.where = where};
  return !ref.bare() && (!ref.childless() || ref.patch() || layout_.extent(where).size <= page_size_ / 4 * 3);
}

void RecordFile::keep(uint64_t where, Bytes record, std::optional<Version> age) {
  if (!is_worth_caching(where)) return;
  const Ref ref{.where = where};
  if (age && ref.patch()) *age /= kPatchWorth;
  cache_.offer(ref.place(), record, age);
  read_ahead_.use_room(record.size());
}

void RecordFile::renew(uint64_t where, Version age) {
  if (!cache_.set_age(Ref{.where = where}.place(), layout_.extent(where).size, age) ||
      !is_worth_caching(where))
    return;
  if (StoredRecord record{.where = where}; read(record, {Access::kOfferIfFree}))
    keep(where, record.bytes, age);
}

void RecordFile::expire(uint64_t where) {
  for (size_t length = 0; length < kLongestChain; ++length) {
    const Ref ref{.where = where};
    if (!ref.patch()) return static_cast<void>(cache_.set_age(ref.place(), 0, RecordCache::kExpired));
    const std::optional<uint64_t> earlier = cache_.earlier_of(ref.place());
    if (!earlier) return;
    where = *earlier;
  }
}

void RecordFile::seal(std::span<char> record, Place place) const {
  seal_record(record, place, salts_.of(layout_.segment_of(place)));
}

void RecordFile::write(uint64_t offset, Bytes bytes) {
  health_.attempt(Health::Writer::kPages, [&] { file_.write(offset, bytes); });
  unsynced_bytes_ += bytes.size();
  bytes_written_ += bytes.size();
}

void RecordFile::sync() {
  const std::lock_guard lock(sync_mutex_);
  unsynced_bytes_ = 0;
  health_.insist([&] { file_.sync(); });
}

}  // namespace tidemark
