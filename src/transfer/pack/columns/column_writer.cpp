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

constexpr size_t kLongPath = 40;
constexpr size_t kFieldsOnTrial = 512;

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
    // Under long common paths, the lengths change little from one key to the next.
    const bool by_changes = std::reduce(shared.begin(), shared.end()) > kLongPath * shared.size();
    if (by_changes) {
      std::ranges::transform(sizes, shared, sizes.begin(), std::minus());
      std::adjacent_difference(shared.begin(), shared.end(), shared.begin());
    }
    put_binned(out, sizes);
    put_binned(out, shared);
    out.put_flag(by_changes);
  }

 private:
  std::vector<Bytes> entries_;
  boost::unordered_flat_map<Bytes, uint32_t, TextHash, SameText> labels_;
  uint32_t last_ = 0;
};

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
    labels.add(unique ? dictionary.add(text) : dictionary.label_of(text, std::identity()), field.position);
    ++row;
  }
}

}  // namespace

size_t put_column(Writer& out, PackedWriter& text, Column& column, SeriesSet& set) {
  give_way();
  Dictionary dictionary;
  Series& labels = set.add(true);
  column.series.push_back(&labels);
  labels.reserve(column.fields.size());
  std::optional<PatternFinder> finder = finder_for(column);
  if (!finder) {
    Series* const tails = has_tails(column) ? &set.add(false) : nullptr;
    if (tails != nullptr) column.series.push_back(tails);
    add_texts(column, dictionary, labels, tails);
    dictionary.put(
        out, text,
        column.content == Column::kKeys || begin_alike(column) ? EntryCoding::kSorted : EntryCoding::kTexts);
    out.put_flag(tails != nullptr);
    return dictionary.size();
  }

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
  for (const Field& field : column.fields) {
    const uint32_t label = dictionary.label_of(finder->split(field.bytes()), keep);
    labels.add(label, field.position);
    for (Position slot = 0; slot < finder->slots(); ++slot)
      slots[first_slots[label] + slot]->add(finder->number(slot), field.position + 2 * (slot + 1));
  }
  dictionary.put(out, text, EntryCoding::kPatterns);
  return dictionary.size() + slots.size();
}

}  // namespace tidemark::columns
