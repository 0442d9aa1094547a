#include "replica/primary/lost_page.h"

#include "base/printable.h"
#include "transfer/range_proof.h"

namespace tidemark {
namespace {

std::string bound_in_words(Bytes key, std::string_view if_open) {
  constexpr size_t kShownBytes = 48;
  if (key.empty()) return std::string(if_open);
  return printable(key.substr(0, kShownBytes)) + (key.size() > kShownBytes ? "..." : "");
}

// The first stretch of the range that lies in no gap.
std::optional<KeyRange> first_proven_part(KeyRange range, const std::vector<KeyRange>& gaps) {
  for (const KeyRange& gap : gaps) {
    if (gap.low > range.low) return KeyRange{range.low, gap.low};
    if (gap.high.empty() || !range.contains(gap.high)) return std::nullopt;
    range.low = gap.high;
  }
  return range;
}

// The records of a range, which shrinks from its end to what one commit can write.
class LostPart {
 public:
  // Without the older records, only those that the log puts become known.
  LostPart(KeyRange range, std::optional<ProvenRange> older) : range_(std::move(range)), whole_(older) {
    if (!older) return;
    auto written = older->written.begin();
    for (auto& [key, value] : older->records) add(key, std::exchange(value, {}), *written++);
  }

  void apply(Version version, const Operation& operation) {
    using enum Operation::Kind;
    const auto& [kind, key, value] = operation;
    const Version written = std::exchange(backdated_, std::nullopt).value_or(version);
    if (kind == kWrittenAt) backdated_ = operation.version();
    if (kind == kEraseRange || kind == kClearPage) {
      const KeyRange erased = operation.range();
      auto record = records_.lower_bound(erased.low);
      while (record != records_.end() && erased.contains(record->first)) record = erase(record);
      return;
    }
    const auto record = records_.find(key);
    const bool held = record != records_.end();
    if (held && (kind == kPut || kind == kErase)) erase(record);
    if (kind == kPut || (kind == kAppend && held)) add(key, value, written);
  }

  [[nodiscard]] Commit commit(const Damage& page, Geometry geometry) const {
    if (!whole_ && records_.empty()) fail(Code::kCorrupt, "its copy of those keys is damaged too");
    const KeyRange range = whole_ ? range_ : range_of_key(records_.begin()->first, geometry);
    Commit commit;
    commit.clear_page(range, name_for_parts(page.hash));
    for (const auto& [key, record] : records_) {
      if (range.contains(key)) commit.put_back(key, record.value, record.written);
    }
    return commit;
  }

 private:
  struct Record {
    std::string value;
    Version written = 0;
  };
  using Known = std::map<std::string, Record, std::less<>>;

  void add(Bytes key, Bytes suffix, Version written) {
    if (!range_.contains(key)) return;
    const auto [record, is_new] = records_.try_emplace(std::string(key));
    record->second.value += suffix;
    record->second.written = written;
    bytes_ += suffix.size() + (is_new ? key.size() + sizeof written : 0);
    while (bytes_ > kMaxCommitBytes / 4 * 3) {
      range_.high = records_.rbegin()->first;
      erase(std::prev(records_.end()));
    }
  }

  Known::iterator erase(Known::iterator record) {
    bytes_ -= record->first.size() + sizeof(Version) + record->second.value.size();
    return records_.erase(record);
  }

  KeyRange range_;
  bool whole_;
  Known records_;
  std::optional<Version> backdated_;  // by an earlier rebuild, for its next put
  size_t bytes_ = 0;
};

}  // namespace

std::string page_name(const Damage& page) {
  return to_hex(bytes_of(sha256({bytes_of(page.hash), bytes_of(page.birth), page.range.low})).substr(0, 6));
}

std::string describe_lost_pages(Replica& primary) {
  const std::vector<Damage> pages = unreadable_parts(primary.damage());
  if (pages.empty()) return {};
  const Damage& page = *std::ranges::min_element(pages, {}, &Damage::birth);
  const std::string low = bound_in_words(page.range.low, "the first");
  const std::string holders = primary.other_holders(page);
  const std::string remedy =
      holders.empty() ? fmt::format(
                            "its followers for them. If none can help, `tidemark give-up PRIMARY {}` deletes "
                            "just those keys",
                            page_name(page))
                      : fmt::format("these members for them, so start any that is down: {}", holders);
  return fmt::format(
      "the primary's page {0}{1} is damaged on disk: {2} CORRUPT, and a follower before version {3} cannot "
      "move on. The primary is asking {4}",
      page_name(page), pages.size() > 1 ? fmt::format(" (one of {})", pages.size()) : "",
      page.is_value
          ? fmt::format("its key {} answers", low)
          : fmt::format("its keys from {} up to {} answer", low, bound_in_words(page.range.high, "the end")),
      page.birth, remedy);
}

void keep_unshipped_log(Store& store, Version shipped, const ReplicaTuning& tuning, bool stopping) {
  const bool needless = shipped == 0 || (stopping && shipped >= store.current()->version());
  const StoreStats stats = store.stats();
  const auto share =
      static_cast<uint64_t>(tuning.unshipped_log_share * static_cast<double>(stats.used_bytes));
  const uint64_t room = needless || stats.out_of_space ? 0 : store.space().room_bytes();
  // The commits that rebuild a large page must not push out the log that its other parts need.
  const uint64_t usual = std::min({tuning.unshipped_log_bytes, share, old_log_allowance(room)});
  store.repairs().keep_old_log(shipped, store.damage().lately_found() ? room / 2 : usual);
}

std::string prove_older_records(const Snapshot& snapshot, const Position& position, const Damage& page,
                                size_t most_bytes) {
  std::string proof;
  position.header.encode(proof);
  prove_range(snapshot, page.range, most_bytes, proof);
  return proof;
}

// A page is reborn whenever one of its keys changes, so the commits up to its birth are all that count.
Commit rebuild_lost_page(Store& store, const KeyRing& keys, const Lineage& lineage, const Damage& page,
                         Bytes proof) {
  ByteReader reader(proof);
  const SignedHeader older = SignedHeader::decode(reader);
  // A slice's root would prove that no key lies outside it.
  if (older.slice_hash || !older.signed_by(keys) || !lineage.contains(older.point) ||
      older.point.version >= page.birth)
    fail(Code::kCorrupt, "version {} is not an earlier one of this history", older.point.version);
  ProvenRange proven = read_proven_range(reader.rest(), page.range, older.root_hash, store.geometry());
  const auto range = first_proven_part(page.range, proven.gaps);
  LostPart part = range ? LostPart(*range, std::move(proven)) : LostPart(page.range, std::nullopt);
  if (!store.repairs().read_old_commits(older.point.version, page.birth,
                                        std::bind_front(&LostPart::apply, &part),
                                        std::bind_front(&Lineage::past_skips, &lineage))) {
    fail(Code::kExpired, "the log no longer has every commit since version {}", older.point.version);
  }
  return part.commit(page, store.geometry());
}

}  // namespace tidemark
