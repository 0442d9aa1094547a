// How much of each segment a tree needs. A record that several pages build on counts once for each.
#pragma once

#include <span>
#include <vector>

#include "store/disk/file_layout.h"
#include "store/disk/segment_set.h"

namespace tidemark {

class SegmentUse {
 public:
  struct Entry {
    uint64_t bytes = 0;
    uint64_t records = 0;
    Version oldest_birth = 0;  // no page that needs the segment is older
    bool bare = false;         // as 0.1.0 wrote it
    Salt salt = 0;             // only as last set or read
  };

  explicit SegmentUse(Geometry geometry) : layout_(geometry) {}

  // Takes the Ref::where of each record of one page.
  void add_page(std::span<const uint64_t> chain, Version birth);
  // For pages whose records have passed to others.
  void add_pages_alone(uint64_t pages) { pages_ += pages; }
  void add(const SegmentUse& other);
  // Returns false if they were not all there.
  bool remove(const SegmentUse& other);
  void set_salt(Segment segment, Salt salt) { entries_.at(segment).salt = salt; }

  [[nodiscard]] const Entry& operator[](Segment segment) const;
  [[nodiscard]] SegmentSet segments() const;
  // The segments of which this has less than `other`.
  [[nodiscard]] SegmentSet lacking(const SegmentUse& other) const;
  [[nodiscard]] Segment end() const { return entries_.size(); }
  // A page that is written twice counts twice.
  [[nodiscard]] uint64_t pages() const { return pages_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }

  void write(std::string& out) const;
  static SegmentUse read(ByteReader& reader, Geometry geometry);
  // From what 0.1.0 stored: the index of each bare page.
  static SegmentUse of_bare_pages(const SegmentSet& pages, Geometry geometry);

 private:
  void add(Segment segment, const Entry& more);
  bool remove(Segment segment, const Entry& less);

  FileLayout layout_;
  std::vector<Entry> entries_;
  uint64_t pages_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace tidemark
