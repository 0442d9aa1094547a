#include "transfer/floors.h"

#include <algorithm>

namespace tidemark {

size_t Floors::step_at(Bytes key) const {
  const auto after = std::upper_bound(steps_.begin() + 1, steps_.end(), key,
                                      [](Bytes wanted, const Step& step) { return wanted < step.from; });
  return static_cast<size_t>(after - steps_.begin()) - 1;
}

void Floors::set(const KeyRange& range, Version floor) {
  const bool bounded = !range.high.empty();
  if (bounded && range.high <= range.low) return;
  const Version beyond = at(range.high);
  std::erase_if(steps_, [&](const Step& step) { return range.contains(step.from); });
  steps_.push_back({range.low, floor});
  if (bounded) steps_.push_back({range.high, beyond});
  std::ranges::sort(steps_, {}, &Step::from);
  steps_.erase(std::ranges::unique(steps_, {}, &Step::floor).begin(), steps_.end());
}

Version Floors::at(Bytes key) const { return steps_[step_at(key)].floor; }

Version Floors::lowest(Bytes low, Bytes high) const {
  size_t index = step_at(low);
  Version floor = steps_[index].floor;
  while (++index < steps_.size() && (high.empty() || steps_[index].from < high)) {
    floor = std::min(floor, steps_[index].floor);
  }
  return floor;
}

std::vector<KeyRange> Floors::ranges_at(Version floor) const {
  std::vector<KeyRange> ranges;
  for (size_t i = 0; i < steps_.size(); ++i) {
    if (steps_[i].floor != floor) continue;
    ranges.push_back({steps_[i].from, i + 1 < steps_.size() ? steps_[i + 1].from : ""});
  }
  return ranges;
}

void Floors::encode(std::string& out) const {
  put_varint(out, steps_.size());
  for (const Step& step : steps_) {
    put_sized(out, step.from);
    put_varint(out, step.floor);
  }
}

Floors Floors::decode(ByteReader& reader) {
  Floors floors;
  auto& steps = floors.steps_;
  steps.clear();
  for (uint64_t left = reader.varint(); left > 0; --left) {
    Step step{std::string(reader.sized()), reader.varint()};
    const bool in_order =
        steps.empty() ? step.from.empty() : step.from > steps.back().from && step.floor != steps.back().floor;
    if (!in_order) fail(Code::kCorrupt, "a list of floors is out of order");
    if (step.floor >= kVersionLimit) fail(Code::kCorrupt, "a floor is not a version");
    steps.push_back(std::move(step));
  }
  if (steps.empty()) fail(Code::kCorrupt, "a list of floors is empty");
  return floors;
}

}  // namespace tidemark
