#include "history/lineage.h"

#include <algorithm>
#include <bit>

namespace tidemark {
namespace {

// A point travels without its lineage, in formats that followers of every release must read. So the id of an
// epoch that follows a skip says how many versions were skipped since the last jump: after a fixed tag come a
// shift and a count, which round that number down, and the rest is random. journal/skipping-ahead.md.
constexpr unsigned kRandomBits = 24;
constexpr unsigned kCountBits = 14;
constexpr unsigned kShiftBits = 5;
constexpr unsigned kLeastShift = 8;
constexpr unsigned kTagPlace = kRandomBits + kCountBits + kShiftBits;
constexpr uint64_t kTag = 0x1a5b17;

constexpr uint64_t low_bits(uint64_t value, unsigned bits) { return value & ((uint64_t{1} << bits) - 1); }

uint64_t id_after_skipping(Version skipped, uint64_t random) {
  const unsigned shift = std::max<unsigned>(std::bit_width(skipped), kCountBits + kLeastShift) - kCountBits;
  const uint64_t rounded = uint64_t{shift - kLeastShift} << kCountBits | skipped >> shift;
  return kTag << kTagPlace | rounded << kRandomBits | low_bits(random, kRandomBits);
}

Version skipped_before(uint64_t id) {
  if (id >> kTagPlace != kTag) return 0;
  const uint64_t rounded = id >> kRandomBits;
  return low_bits(rounded, kCountBits) << (low_bits(rounded >> kCountBits, kShiftBits) + kLeastShift);
}

bool can_follow(const std::vector<Epoch>& earlier, const Epoch& epoch) {
  const bool joins = earlier.empty() ? epoch.after == 0 : epoch.after >= earlier.back().first;
  return joins && epoch.after < epoch.first && epoch.first < kVersionLimit;
}

}  // namespace

Lineage::Lineage(std::vector<Epoch> epochs) : epochs_(std::move(epochs)) {
  std::string encoded;
  encode(encoded);
  hash_ = sha256({encoded});
}

Lineage Lineage::with(const Epoch& epoch) const {
  std::vector<Epoch> epochs = up_to(epoch.after).epochs_;
  if (!can_follow(epochs, epoch)) fail(Code::kCorrupt, "no epoch can follow version {}", epoch.after);
  epochs.push_back(epoch);
  return Lineage(std::move(epochs));
}

Lineage Lineage::with_run(uint64_t random, Version last, Version spent) const {
  const Lineage before = spent > last ? with({Epoch::kSkipped, last, last + 1}) : up_to(last);
  const Version after = std::max(last, spent);
  Version skipped = 0;
  Version end = after;
  for (auto epoch = before.epochs_.rbegin(); epoch != before.epochs_.rend() && !epoch->jumps(); ++epoch) {
    if (epoch->id == Epoch::kSkipped) skipped += end - epoch->after;
    end = epoch->after;
  }
  return before.with(
      {skipped == 0 ? plain_id(random) : id_after_skipping(skipped, random), after, after + 1});
}

uint64_t Lineage::plain_id(uint64_t random) {
  return random == Epoch::kSkipped || random >> kTagPlace == kTag ? ~random : random;
}

Lineage Lineage::up_to(Version version) const {
  return Lineage({epochs_.begin(), std::ranges::upper_bound(epochs_, version, {}, &Epoch::first)});
}

Point Lineage::point_at(Version version) const {
  const auto next = std::ranges::upper_bound(epochs_, version, {}, &Epoch::first);
  if (next == epochs_.begin() || (next != epochs_.end() && version > next->after)) return {};
  const uint64_t epoch = std::prev(next)->id;
  return epoch == Epoch::kSkipped ? Point() : Point{epoch, version};
}

bool Lineage::contains(const Point& point) const { return point_at(point.version) == point; }

bool Lineage::abandons(const Point& point) const {
  if (contains(point)) return false;
  const Version skipped = skipped_before(point.epoch);
  return point.version - (skipped < point.version ? skipped : 0) < latest_jump();
}

Version Lineage::latest_jump(Version up_to) const {
  const auto jump = std::find_if(epochs_.rbegin(), epochs_.rend(),
                                 [&](const Epoch& epoch) { return epoch.jumps() && epoch.first <= up_to; });
  return jump == epochs_.rend() ? 0 : jump->first;
}

Point Lineage::before_jumps(Point point) const {
  for (auto epoch = epochs_.rbegin(); epoch != epochs_.rend(); ++epoch) {
    if (epoch->jumps() && point == Point{epoch->id, epoch->first}) point = point_at(epoch->after);
  }
  return point;
}

Version Lineage::past_skips(Version version) const {
  for (size_t next = 1; next < epochs_.size(); ++next) {
    const Epoch& epoch = epochs_[next - 1];
    if (epoch.id == Epoch::kSkipped && epoch.after == version) version = epochs_[next].first;
  }
  return version;
}

void Lineage::encode(std::string& out) const {
  put_varint(out, epochs_.size());
  for (const Epoch& epoch : epochs_) {
    put_fixed(out, epoch.id);
    put_varint(out, epoch.after);
    put_varint(out, epoch.first - epoch.after);
  }
}

Lineage Lineage::decode(ByteReader& reader) {
  std::vector<Epoch> epochs;
  for (uint64_t left = reader.varint(); left > 0; --left) {
    Epoch epoch{.id = reader.fixed<uint64_t>(), .after = reader.varint()};
    epoch.first = epoch.after + reader.varint();
    if (!can_follow(epochs, epoch)) fail(Code::kCorrupt, "the epochs of a lineage are out of order");
    epochs.push_back(epoch);
  }
  return Lineage(std::move(epochs));
}

}  // namespace tidemark
