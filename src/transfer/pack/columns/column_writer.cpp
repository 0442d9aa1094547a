#include "transfer/pack/columns/column_writer.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <numeric>
#include <optional>

#include "base/give_way.h"
#include "transfer/pack/columns/bins.h"
#include "transfer/pack/columns/column_reader.h"
#include "transfer/pack/columns/column_sample.h"
#include "transfer/pack/columns/text_hash.h"

namespace tidemark::columns {
namespace {

constexpr size_t kFieldsOnTrial = 512;

// For numbers that mostly lie within a thousand of each other.
float rough_bits(std::span<const uint64_t> numbers) {
  std::array<uint32_t, 1024> counts{};
  for (const uint64_t number : numbers) ++counts[number % counts.size()];
  float bits = 0;
  for (const uint32_t count : counts) {
    const auto times = static_cast<float>(count);
    if (count > 0) bits += times * rough_log2(static_cast<float>(numbers.size()) / times);
  }
  return bits;
}

class Dictionary {
 public:
  // The text's label. `keep` returns a lasting copy of a new one.
  uint32_t label_of(Bytes text, const auto& keep) {
    if (!entries_.empty() && same_text(entries_[last_], text)) return last_;
    if (const auto found = labels_.find(text); found != labels_.end()) return last_ = found->second;
    last_ = add(keep(text));
    labels_.emplace(entries_.back(), last_);
    return last_;
  }
  uint32_t add(Bytes text) {
    entries_.push_back(text);
    return static_cast<uint32_t>(entries_.size() - 1);
  }
  [[nodiscard]] size_t size() const { return entries_.size(); }

  // Puts the entries in order, and gives the series their new labels.
  void sort(Series& labels) {
    std::vector<Bytes> sorted = entries_;
    std::ranges::sort(sorted);
    std::vector<uint32_t> places(entries_.size());
    for (size_t i = 0; i < places.size(); ++i)
      places[i] = static_cast<uint32_t>(std::ranges::lower_bound(sorted, entries_[i]) - sorted.begin());
    for (uint64_t& label : labels.numbers) label = places[label];
    labels.labels = false;
    entries_ = std::move(sorted);
  }

  void put(Writer& out, PackedWriter& text, EntryCoding coding) const {
    out.put_number(static_cast<uint64_t>(coding));
    out.put_number(entries_.size());
    std::vector<uint64_t> shared(coding == EntryCoding::kSorted ? entries_.size() : 0);
    std::vector<uint64_t> sizes(entries_.size());
    text.change_subject();
    for (size_t i = 0; i < entries_.size(); ++i) {
      const size_t skipped =
          i == 0 || shared.empty() ? 0 : shared[i] = common_prefix(entries_[i], entries_[i - 1]);
      sizes[i] = entries_[i].size();
      text.put_text(entries_[i].substr(skipped));
    }
    if (shared.empty()) return put_binned(out, sizes);
    // Under common paths of many lengths, what is shared changes little from one key to the next.
    std::vector<uint64_t> added(sizes.size());
    std::vector<uint64_t> changes(sizes.size());
    std::ranges::transform(sizes, shared, added.begin(), std::minus());
    std::adjacent_difference(shared.begin(), shared.end(), changes.begin());
    const bool by_changes = rough_bits(added) + rough_bits(changes) < rough_bits(sizes) + rough_bits(shared);
    put_binned(out, by_changes ? added : sizes);
    put_binned(out, by_changes ? changes : shared);
    out.put_flag(by_changes);
  }

 private:
  std::vector<Bytes> entries_;
  boost::unordered_flat_map<Bytes, uint32_t, TextHash, SameText> labels_;
  uint32_t last_ = 0;
};

// Many columns have one entry, so a series of labels is filled only once it varies.
void add_label(Series& labels, uint32_t label, std::span<const Field> fields, size_t row) {
  if (labels.numbers.empty()) {
    if (label == 0) return;
    labels.reserve(fields.size());
    for (const Field& earlier : fields.first(row)) labels.add(0, earlier.position);
  }
  labels.add(label, fields[row].position);
}

// With `tails`, a number at the end of a field goes there, or 0 if it has none.
void add_texts(const Column& column, Dictionary& dictionary, Series& labels, Series* tails) {
  for (size_t row = 0; const Field& field : column.fields) {
    Bytes text = field.bytes();
    if (tails != nullptr) {
      const Bytes tail = tail_of(text);
      uint64_t number = 0;
      std::from_chars(tail.begin(), tail.end(), number);
      tails->add(number, field.position + 2);
      text.remove_suffix(tail.size());
    }
    // Fields that have never repeated by then are not worth looking up.
    const bool unique = row >= kFieldsOnTrial && dictionary.size() == row;
    add_label(labels, unique ? dictionary.add(text) : dictionary.label_of(text, std::identity()),
              column.fields, row);
    ++row;
  }
}

size_t put_texts(Writer& out, PackedWriter& text, Column& column, SeriesSet& set) {
  Dictionary dictionary;
  Series& labels = set.add(true);
  column.series.push_back(&labels);
  Series* const tails = has_tails(column) ? &set.add(false) : nullptr;
  if (tails != nullptr) column.series.push_back(tails);
  add_texts(column, dictionary, labels, tails);
  dictionary.put(
      out, text,
      column.content == Column::kKeys || begin_alike(column) ? EntryCoding::kSorted : EntryCoding::kTexts);
  out.put_flag(tails != nullptr);
  return dictionary.size();
}

size_t put_patterns(Writer& out, PackedWriter& text, Column& column, SeriesSet& set, PatternFinder& finder) {
  Dictionary dictionary;
  Series& labels = set.add(true);
  column.series.push_back(&labels);
  std::deque<std::string> patterns;
  std::vector<Series*> slots;  // of each pattern in turn
  std::vector<size_t> first_slots;
  boost::unordered_flat_map<unsigned, Series*> series_of;
  const auto keep = [&](Bytes pattern) -> Bytes {
    first_slots.push_back(slots.size());
    for_each_slot(pattern, [&](Bytes, Slot slot) {
      Series*& series = series_of[slot.series(slots.size() - first_slots.back())];
      if (series == nullptr) {
        column.series.push_back(series = &set.add(false));
        if (patterns.empty()) series->reserve(column.fields.size());
      }
      slots.push_back(series);
    });
    return patterns.emplace_back(pattern);
  };
  for (size_t row = 0; row < column.fields.size(); ++row) {
    const Field& field = column.fields[row];
    if (row > 0 && finder.is_binary()) {
      slots.front()->add(finder.number_of(field.bytes()), field.position + 2);
      continue;
    }
    const uint32_t label = dictionary.label_of(finder.split(field.bytes()), keep);
    add_label(labels, label, column.fields, row);
    for (Position slot = 0; slot < finder.slots(); ++slot)
      slots[first_slots[label] + slot]->add(finder.number(slot), field.position + 2 * (slot + 1));
  }
  dictionary.put(out, text, EntryCoding::kPatterns);
  return dictionary.size() + slots.size();
}

// Takes the first part off each key, and with it the first position.
size_t put_heads(Writer& out, PackedWriter& text, Column& keys, SeriesSet& set) {
  Column heads{Column::kKeys, 0, keys.fields};
  for (size_t row = 0; row < keys.fields.size(); ++row) {
    Field& key = keys.fields[row];
    const auto size = heads.fields[row].size = static_cast<uint32_t>(head_of(key.bytes()).size());
    key = {key.data + size, key.size - size, key.position + 2};
  }
  Dictionary dictionary;
  Series& labels = set.add(true);
  keys.series.push_back(&labels);
  add_texts(heads, dictionary, labels, nullptr);
  // The keys are in order, so each label then lies a little beyond the last.
  dictionary.sort(labels);
  out.put_number(static_cast<uint64_t>(EntryCoding::kHead));
  dictionary.put(out, text, EntryCoding::kSorted);
  out.put_flag(false);
  return dictionary.size();
}

}  // namespace

size_t put_column(Writer& out, PackedWriter& text, Column& column, SeriesSet& set) {
  give_way();
  std::optional<PatternFinder> finder = finder_for(column);
  const size_t heads = !finder && column.content == Column::kKeys ? heads_of(column) : 0;
  size_t entries = 0;
  for (size_t head = 0; head < heads; ++head) entries += put_heads(out, text, column, set);
  if (heads > 0) finder = finder_for(column);
  if (finder) finder->limit_slots(kMostSlots - heads);
  return entries +
         (finder ? put_patterns(out, text, column, set, *finder) : put_texts(out, text, column, set));
}

}  // namespace tidemark::columns
