// A packed chunk's two streams: numbers through the range coder, and text through zstd.
#pragma once

#include "transfer/pack/range_coder.h"

namespace tidemark {

class PackedWriter {
 public:
  // 0.5.0 reads only one frame.
  enum class Frames : uint8_t { kOne, kSeveral };
  explicit PackedWriter(Frames frames = Frames::kOne) : frames_(frames) {}

  RangeEncoder numbers;

  void put_text(Bytes bytes) {
    if (bytes.size() >= kLongText) return put_long_text(bytes);
    text_.append(bytes);
  }
  void put_sized_text(Bytes bytes) {
    numbers.put_number(bytes.size());
    put_text(bytes);
  }
  // Says that the text which follows is of another kind, and is best given statistics of its own.
  void change_subject();
  [[nodiscard]] size_t text_size() const { return text_.size(); }

  void finish(std::string& out, int zstd_level);

 private:
  // Such a value begins a block, so that its blocks end at the same places in any chunk.
  static constexpr size_t kLongText = size_t{256} << 10;

  // And such a one is a frame, which packs to the same bytes in any chunk. A chunk ends after it, so it loses
  // little by matching nothing else.
  static constexpr size_t kFramedText = size_t{1} << 20;

  void put_long_text(Bytes bytes);

  const Frames frames_;
  std::string text_;
  std::vector<size_t> breaks_;
  std::vector<size_t> frame_ends_;  // but for the last
};

// Most texts are a few bytes, for which a call of memcpy costs more than copying too many.
constexpr size_t kCopySlack = 32;
// Both the text and its copy must be followed by kCopySlack bytes. Returns the copy's end.
inline char* copy_with_slack(Bytes text, char* out) {
  std::memcpy(out, text.data(), kCopySlack);
  if (text.size() > kCopySlack) std::memcpy(out, text.data(), text.size());
  return out + text.size();
}

// Throws Error(kCorrupt).
class PackedReader {
 public:
  PackedReader(ByteReader packed, size_t most_text);
  PackedReader(const PackedReader&) = delete;

  RangeDecoder numbers;

  // The result lasts as long as the reader, and is followed by kCopySlack bytes.
  Bytes text(uint64_t size) { return rest_.take(size); }
  Bytes sized_text() { return text(numbers.number()); }

 private:
  std::string text_;
  ByteReader rest_{{}};
};

// The size to which zstd alone, at its quickest, would bring these bytes, judged from a part of them.
size_t estimate_compressed(Bytes bytes);

}  // namespace tidemark
