#include "history/lineage.h"

#include <algorithm>

#include "history/fresh_version.h"

namespace tidemark {
namespace {

// A point travels without its lineage, in formats that followers of every release must read, and after a skip
// its version no longer tells which jump it follows. So its epoch's id does: a fixed tag, that jump to a
// quarter of a second, and random bits. journal/skipping-ahead.md.
constexpr unsigned kRandomBits = 20;
constexpr unsigned kJumpBits = 35;
constexpr Version kJumpUnit = kVersionLimit >> kJumpBits;
constexpr unsigned kTagPlace = kRandomBits + kJumpBits;
constexpr uint64_t kRunTag = 0x1a5;
// The id of a jump's own epoch names in the same way an earlier jump that it knew of.
constexpr uint64_t kJumpTag = 0x1a6;

constexpr uint64_t low_bits(uint64_t value, unsigned bits) { return value & ((uint64_t{1} << bits) - 1); }

constexpr uint64_t name_of(Version jump) { return jump / kJumpUnit; }

uint64_t id_with(uint64_t tag, uint64_t name, uint64_t random) {
  return tag << kTagPlace | name << kRandomBits | low_bits(random, kRandomBits);
}

std::optional<uint64_t> name_in(const Point& point, uint64_t tag) {
  const uint64_t name = low_bits(point.epoch >> kRandomBits, kJumpBits);
  // An earlier release's id can have the tag by chance.
  const bool possible = name == 0 || (name >= name_of(kEarliestJump) && name <= name_of(point.version));
  return point.epoch >> kTagPlace == tag && possible ? std::optional(name) : std::nullopt;
}

bool can_follow(const std::vector<Epoch>& earlier, const Epoch& epoch) {
  const bool joins = earlier.empty() ? epoch.after == 0 : epoch.after >= earlier.back().first;
  return joins && epoch.after < epoch.first && epoch.first < kVersionLimit;
}

}  // namespace

bool is_a_jump(const Point& point) { return name_in(point, kJumpTag).has_value(); }

void KnownJumps::add(const Lineage& lineage, Version last_commit) {
  for (const Epoch& epoch : lineage.epochs()) {
    if (!epoch.jumps()) continue;
    if (epoch.first <= last_commit) names_.insert(name_of(epoch.first));
    if (const auto name = name_in({epoch.id, epoch.first}, kJumpTag)) names_.insert(*name);
  }
}

void KnownJumps::add(const Point& point) {
  if (point.version >= kEarliestJump) names_.insert(name_in(point, kRunTag).value_or(name_of(point.version)));
}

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
  return before.with({before.next_id(random, false), after, after + 1});
}

// It takes an epoch, of one version, for each jump that it must name. The highest comes last, for those who
// see only the point.
Lineage Lineage::with_jump(uint64_t random, Version last, Version fresh, const KnownJumps& known) const {
  Lineage jumped = up_to(last);
  KnownJumps kept;
  kept.add(jumped);
  const std::vector names(known.names_.begin(), known.names_.upper_bound(name_of(fresh)));
  for (const uint64_t name : names) {
    if (kept.names_.contains(name) && name != names.back()) continue;
    jumped = jumped.with({id_with(kJumpTag, name, random), last, fresh});
    last = std::exchange(fresh, fresh + 2);
  }
  return jumped;
}

uint64_t Lineage::next_id(uint64_t random, bool skips) const {
  const Version jump = latest_jump();
  return skips || latest_skip() > jump ? id_with(kRunTag, name_of(jump), random) : plain_id(random);
}

uint64_t Lineage::plain_id(uint64_t random) {
  const uint64_t tag = random >> kTagPlace;
  return random == Epoch::kSkipped || tag == kRunTag || tag == kJumpTag ? ~random : random;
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
  const Version jump = latest_jump();
  if (const auto follows = name_in(point, kRunTag)) {
    const auto is_passed_by = [&](Version first) {
      return point.version < first || *follows < name_of(first);
    };
    if (!is_passed_by(jump)) return false;
    // Up to 0.4.0 a jump did not say what it knew of, and abandoned all that it passed. No later one undoes
    // that.
    const auto abandoned_it = [&](const Epoch& epoch) {
      return epoch.jumps() && !is_a_jump({epoch.id, epoch.first}) && is_passed_by(epoch.first);
    };
    if (std::ranges::any_of(epochs_, abandoned_it)) return true;
    KnownJumps known;
    known.add(*this);
    return known.names_.contains(*follows);
  }
  const auto highest_known = name_in(point, kJumpTag);
  return point.version < jump || (highest_known && *highest_known < name_of(jump) && !epochs_.back().jumps());
}

Version Lineage::latest_jump(Version up_to) const {
  const auto jump = std::find_if(epochs_.rbegin(), epochs_.rend(),
                                 [&](const Epoch& epoch) { return epoch.jumps() && epoch.first <= up_to; });
  return jump == epochs_.rend() ? 0 : jump->first;
}

Version Lineage::latest_skip() const {
  const auto skip = std::ranges::find(epochs_.rbegin(), epochs_.rend(), Epoch::kSkipped, &Epoch::id);
  return skip == epochs_.rend() ? 0 : skip->first;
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

std::vector<uint64_t> Lineage::ids() const {
  std::vector<uint64_t> ids;
  for (const Epoch& epoch : epochs_) {
    if (epoch.id != Epoch::kSkipped) ids.push_back(epoch.id);
  }
  return ids;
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
