#include "sim/model/history.h"

#include <charconv>
#include <set>

namespace tidemark::sim {
namespace {

std::vector<std::string> draw_keys(SeededRandom& random, size_t count, size_t longest) {
  std::vector<std::string> prefixes(random.between(1, 5));
  for (std::string& prefix : prefixes) prefix = random.bytes(random.skewed(0, longest - 8));
  std::set<std::string> keys;
  while (keys.size() < count) {
    const std::string& prefix = random.pick(prefixes);
    keys.insert(prefix + (random.chance(0.7) ? fmt::format("{:06}", keys.size())
                                             : random.bytes(random.skewed(1, longest - prefix.size()))));
  }
  return {keys.begin(), keys.end()};
}

std::optional<std::string> get_as_a_server_does(const Snapshot& snapshot, Bytes key) {
  try {
    return snapshot.get(key, Access::kOfferIfPrompt);
  } catch (const NotCached&) {
    return snapshot.get(key, Access::kOffer);
  }
}

}  // namespace

History::History(uint64_t seed, Geometry geometry, size_t keys)
    : random_(seed),
      geometry_(geometry),
      keys_(draw_keys(random_, keys, geometry.max_key())),
      marker_(random_.below(keys_.size())),
      longest_small_value_(geometry.page_size / random_.pick(std::array{16, 4, 2})),
      large_value_chance_(random_.pick(std::array{0.0, 0.01, 0.05})),
      erase_chance_(random_.pick(std::array{0.05, 0.2, 0.4})) {
  entries_.emplace_back().values.resize(keys_.size());
}

History::Entry& History::begin_entry(StateId parent, bool guarded) {
  Entry& entry = entries_.emplace_back(
      Entry{parent, entries_[parent].depth + 1, {}, false, {}, entries_[parent].values});
  if (guarded && parent == 0) entry.commit.require_absent(keys_[marker_]);
  if (guarded && parent != 0) entry.commit.require(keys_[marker_], *entry.values[marker_]);
  return entry;
}

StateId History::finish_entry(Entry& entry) {
  const StateId id = entries_.size() - 1;
  entry.values[marker_] = &values_.emplace_back(std::to_string(id));
  entry.commit.put(keys_[marker_], values_.back());
  if (entry.conflicts) entry.values = entries_[entry.parent].values;
  return id;
}

StateId History::draw_commit(StateId parent, bool guarded) {
  Entry& entry = begin_entry(parent, guarded);
  if (random_.chance(0.3)) entry.commit.set_id(std::to_string(entries_.size()));
  for (size_t left = random_.chance(0.05) ? random_.between(5, 40) : random_.between(0, 3); left > 0;
       --left) {
    draw_operation(entry);
  }
  return finish_entry(entry);
}

StateId History::draw_load(StateId parent, bool guarded, double share) {
  Entry& entry = begin_entry(parent, guarded);
  for (size_t key = 0; key < keys_.size(); ++key) {
    if (random_.chance(share)) put(entry, key);
  }
  return finish_entry(entry);
}

StateId History::draw_reload(StateId parent, bool guarded, double share) {
  Entry& entry = begin_entry(parent, guarded);
  const auto end = static_cast<size_t>(share * static_cast<double>(keys_.size() - 1));
  const bool empties_first = random_.chance(0.5);
  if (empties_first) entry.commit.erase_range("", keys_[end]);
  for (size_t key = 0; key < end; ++key) {
    if (empties_first && random_.chance(0.01)) entry.values[key] = nullptr;
    if (random_.chance(0.02)) {
      put(entry, key);
    } else if (entry.values[key] != nullptr) {
      entry.commit.put(keys_[key], *entry.values[key]);
    }
  }
  return finish_entry(entry);
}

StateId History::draw_purge(StateId parent, bool guarded, double share) {
  Entry& entry = begin_entry(parent, guarded);
  const auto end = static_cast<size_t>(share * static_cast<double>(keys_.size() - 1));
  entry.commit.erase_range("", keys_[end]);
  std::fill_n(entry.values.begin(), end, nullptr);
  return finish_entry(entry);
}

void History::draw_operation(Entry& entry) {
  if (random_.chance(0.04)) return draw_condition(entry);
  const size_t key = draw_key();
  if (!random_.chance(erase_chance_)) return put(entry, key);
  if (random_.chance(0.97)) {
    entry.commit.erase(keys_[key]);
    entry.erased.push_back(std::exchange(entry.values[key], nullptr) != nullptr ? '1' : '0');
    return;
  }
  const size_t end = random_.skewed(key + 1, keys_.size());
  entry.commit.erase_range(key == 0 ? "" : keys_[key], end == keys_.size() ? "" : keys_[end]);
  std::fill(entry.values.begin() + key, entry.values.begin() + end, nullptr);
}

void History::draw_condition(Entry& entry) {
  const size_t key = draw_key();
  const std::string* value = entry.values[key];
  const bool holds = random_.chance(0.7);
  if ((value != nullptr) == holds) {
    entry.commit.require(keys_[key], value != nullptr ? *value : "");
  } else {
    entry.commit.require_absent(keys_[key]);
  }
  entry.conflicts |= !holds;
}

void History::put(Entry& entry, size_t key) {
  entry.values[key] = &values_.emplace_back(draw_value(entry.values[key]));
  entry.commit.put(keys_[key], values_.back());
}

size_t History::draw_key() {
  if (random_.chance(0.5)) return random_.below(keys_.size());
  cursor_ = (random_.chance(0.02) ? random_.bits() : cursor_ + 1) % keys_.size();
  return cursor_;
}

std::string History::draw_value(const std::string* old) {
  if (old != nullptr && !old->empty() && random_.chance(0.4)) {
    return std::string(*old).replace(random_.below(old->size()), random_.below(4),
                                     random_.bytes(random_.below(4)));
  }
  const size_t size = random_.chance(large_value_chance_)
                          ? random_.skewed(geometry_.page_size / 3, geometry_.page_size * 24)
                          : random_.between(0, longest_small_value_);
  return random_.chance(0.5) ? random_.bytes(size) : std::string(size, static_cast<char>(random_.bits()));
}

bool History::leads_to(StateId earlier, StateId later) const {
  while (entries_[later].depth > entries_[earlier].depth) later = entries_[later].parent;
  return earlier == later;
}

StateId History::identify(const Snapshot& snapshot) const {
  const std::optional<std::string> marker = snapshot.get(keys_[marker_]);
  if (!marker) return 0;
  StateId id = 0;
  std::from_chars(marker->data(), marker->data() + marker->size(), id);
  expect(id > 0 && id < entries_.size() && !entries_[id].conflicts,
         "P2: version {} has the marker {}, which no commit left", snapshot.version(), *marker);
  return id;
}

void History::check_all(const Snapshot& snapshot, StateId id) const {
  check_range(snapshot, id, 0, keys_.size(), Direction::kForward);
}

void History::check_slice(const Snapshot& snapshot, StateId id, const SliceRanges& slice) const {
  check_range(snapshot, id, 0, keys_.size(), Direction::kForward, &slice);
}

void History::check_some(const Snapshot& snapshot, StateId id) {
  for (int i = 0; i < 2; ++i) {
    const size_t key = draw_key();
    const std::string* wanted = entries_[id].values[key];
    const std::optional<std::string> found = get_as_a_server_does(snapshot, keys_[key]);
    expect(wanted == nullptr ? !found : found == *wanted, "P2: version {} reads key {} unlike commit {}",
           snapshot.version(), key, id);
  }
  const size_t low = random_.below(keys_.size());
  check_range(snapshot, id, low, std::min(keys_.size(), low + random_.between(1, 12)),
              random_.chance(0.5) ? Direction::kForward : Direction::kBackward);
}

void History::check_range(const Snapshot& snapshot, StateId id, size_t low, size_t high, Direction direction,
                          const SliceRanges* slice) const {
  const std::vector<const std::string*>& values = entries_[id].values;
  std::vector<size_t> wanted;
  for (size_t key = low; key < high; ++key) {
    if (values[key] != nullptr && (slice == nullptr || slice->contains(keys_[key]))) wanted.push_back(key);
  }
  if (direction == Direction::kBackward) std::ranges::reverse(wanted);
  size_t matched = 0;
  bool right = true;
  const KeyRange range{low == 0 ? "" : keys_[low], high == keys_.size() ? "" : keys_[high]};
  snapshot.scan(range, direction, [&](Bytes key, Bytes value) {
    right = matched < wanted.size() && key == keys_[wanted[matched]] && value == *values[wanted[matched]];
    matched += right ? 1 : 0;
    return right;
  });
  expect(right && matched == wanted.size(),
         "P2: a scan of version {} is unlike commit {} after {} of {} keys", snapshot.version(), id, matched,
         wanted.size());
}

}  // namespace tidemark::sim
