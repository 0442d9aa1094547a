#include "history/lineage.h"

#include <algorithm>

namespace tidemark {
namespace {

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

Lineage Lineage::with_run(uint64_t id, Version last, Version spent) const {
  if (spent <= last) return with({id, last, last + 1});
  return with({Epoch::kSkipped, last, last + 1}).with({id, spent, spent + 1});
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

bool Lineage::abandons(const Point& point) const { return !contains(point) && point.version < latest_jump(); }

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
