#pragma once

#include <boost/dynamic_bitset.hpp>
#include <boost/iterator/function_output_iterator.hpp>

#include "store/disk/file_layout.h"

namespace tidemark {

class SegmentSet {
 public:
  [[nodiscard]] bool contains(Segment segment) const { return segment < bits_.size() && bits_[segment]; }
  void insert(Segment segment) {
    if (segment >= bits_.size()) bits_.resize(segment + 1);
    size_ += bits_.test_set(segment) ? 0 : 1;
  }
  void erase(Segment segment) { size_ -= segment < bits_.size() && bits_.test_set(segment, false) ? 1 : 0; }
  void insert(const SegmentSet& other) {
    other.for_each([&](Segment segment) { insert(segment); });
  }
  void erase(const SegmentSet& other) {
    other.for_each([&](Segment segment) { erase(segment); });
  }
  void keep_only(const SegmentSet& other) {
    for_each([&](Segment segment) {
      if (!other.contains(segment)) erase(segment);
    });
  }

  [[nodiscard]] uint64_t size() const { return size_; }
  // The lowest member, of a set that has one.
  [[nodiscard]] Segment first() const { return bits_.find_first(); }
  // One past the highest member.
  [[nodiscard]] Segment end() const {
    Segment end = bits_.size();
    while (end > 0 && !bits_[end - 1]) --end;
    return end;
  }
  [[nodiscard]] Segment first_absent() const { return std::min((~bits_).find_first(), bits_.size()); }

  template <class Visit>
  void for_each(const Visit& visit) const {
    for (Segment segment = first(); segment < bits_.size(); segment = bits_.find_next(segment))
      visit(segment);
  }

  // As a bitmap.
  void write(std::string& out) const {
    put_varint(out, bits_.num_blocks());
    boost::to_block_range(bits_,
                          boost::make_function_output_iterator([&](uint64_t word) { put_fixed(out, word); }));
  }
  static SegmentSet read(ByteReader& reader) {
    SegmentSet set;
    for (uint64_t words = reader.varint(); words > 0; --words) set.bits_.append(reader.fixed<uint64_t>());
    set.size_ = set.bits_.count();
    return set;
  }

 private:
  boost::dynamic_bitset<uint64_t> bits_;
  uint64_t size_ = 0;
};

}  // namespace tidemark
