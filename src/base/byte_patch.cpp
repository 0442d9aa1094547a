#include "base/byte_patch.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <ranges>
#include <utility>
#include <vector>

#include "base/per_thread.h"

namespace tidemark {
namespace {

constexpr size_t kShortestCopy = 8;
// What one takes in a patch, at least.
constexpr size_t kBytesPerCopy = 3;
constexpr size_t kBlock = 16;

// Finds where a block of the old value occurs, for blocks at multiples of kBlock.
class BlockIndex {
 public:
  explicit BlockIndex(Bytes bytes)
      : shift_(64 - std::bit_width(bytes.size() / kBlock | 1) - 1), starts_(size_t{1} << (64 - shift_)) {
    for (size_t block = bytes.size() / kBlock; block-- > 0;) {
      starts_[slot(bytes.data() + block * kBlock)] = static_cast<uint32_t>(block * kBlock);
    }
  }
  // A place that may hold the same block.
  [[nodiscard]] size_t candidate(const char* block) const { return starts_[slot(block)]; }

 private:
  [[nodiscard]] size_t slot(const char* block) const {
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    return (std::rotl(load_fixed<uint64_t>(block) * kOdd, 32) ^ load_fixed<uint64_t>(block + 8)) * kOdd >>
           shift_;
  }

  unsigned shift_;
  boost::container::small_vector<uint32_t, 128> starts_;
};

// It is tried twice at each new byte, and mostly fails at once.
[[gnu::always_inline]] inline size_t match_at(Bytes old_value, size_t from, Bytes new_value, size_t at) {
  const bool begins = from + kShortestCopy <= old_value.size() && at + kShortestCopy <= new_value.size() &&
                      std::memcmp(old_value.data() + from, new_value.data() + at, kShortestCopy) == 0;
  return begins ? long_common_prefix(old_value.substr(from), new_value.substr(at)) : 0;
}

// A patch repeats: new bytes, the length of a copy, and how far it starts from where it would if the new
// bytes had overwritten as many old ones. It ends with new bytes.
struct Piece {
  Bytes fresh;
  uint64_t from = 0;  // of the copy that follows
  uint64_t size = 0;
};

// It writes in place, since a patch has a piece for every ten bytes or so, and a string checks each append.
class PieceWriter {
 public:
  [[nodiscard]] size_t size() const { return size_; }

  void add_fresh(Bytes bytes) {
    if (const size_t most = size_ + bytes.size() + 3 * kLongestVarint; most > buffer_.size())
      buffer_.resize(2 * most);
    size_ += bytes.copy(&buffer_[size_], bytes.size());
  }

  void add(const Piece& piece) {
    add_fresh(piece.fresh);
    const uint64_t expected = std::exchange(old_end_, piece.from + piece.size) + end_fresh();
    put(piece.size);
    put(piece.from >= expected ? 2 * (piece.from - expected) : 2 * (expected - piece.from) - 1);
    start_ = size_++;
  }

  std::string finish(Bytes fresh) {
    add_fresh(fresh);
    end_fresh();
    return {buffer_.data(), size_};
  }

 private:
  static constexpr size_t kLongestVarint = 10;

  void put(uint64_t number) {
    char* to = &buffer_[size_];
    for (; number >= 0x80; number >>= 7) *to++ = static_cast<char>(number | 0x80);
    *to++ = static_cast<char>(number);
    size_ = to - buffer_.data();
  }

  // Puts their count before the new bytes, and returns it.
  size_t end_fresh() {
    const size_t count = size_ - start_ - 1;
    if (count >= 0x80)
      std::memmove(&buffer_[start_ + (std::bit_width(count) + 6) / 7], &buffer_[start_ + 1], count);
    size_ = start_;
    put(count);
    size_ += count;
    return count;
  }

  boost::container::small_vector<char, 2048> buffer_{2048, boost::container::default_init};
  size_t start_ = 0;  // of the piece that is being written, where a byte is kept for that count
  size_t size_ = 1;
  uint64_t old_end_ = 0;  // of the last copy
};

// Returns false as soon as `visit` does.
bool for_each_piece(Bytes patch, const auto& visit) {
  ByteReader reader(patch);
  for (uint64_t from = 0;;) {
    const Bytes fresh = reader.sized();
    if (reader.done()) return visit(Piece{fresh});
    const uint64_t size = reader.varint();
    const uint64_t shift = reader.varint();
    from += fresh.size() + (shift % 2 == 0 ? shift / 2 : ~(shift / 2));
    if (!visit(Piece{fresh, from, size})) return false;
    from += size;
  }
}

// Gives each copy to `found`. Returns false once `goes_on` does, which is asked at bytes that match nothing.
bool search(Bytes old_value, Bytes new_value, const auto& goes_on, const auto& found) {
  const BlockIndex index(old_value);
  size_t sent = 0;     // of the new value
  size_t old_end = 0;  // of the last copy
  for (size_t at = 0; at < new_value.size();) {
    size_t from = old_end + (at - sent);
    size_t size = match_at(old_value, from, new_value, at);
    if (size < 4 * kBlock && at + kBlock <= new_value.size()) {
      const size_t moved = index.candidate(new_value.data() + at);
      const size_t moved_size = match_at(old_value, moved, new_value, at);
      if (moved_size >= std::max(size + kBlock, 2 * kBlock))
        std::tie(from, size) = std::tie(moved, moved_size);
    }
    if (size == 0) {
      if (!goes_on(at)) return false;
      at += 1 + 2 * ((at - sent) >> 10);  // odd steps, so that every alignment is still met
      continue;
    }
    for (; at > sent && from > 0 && new_value[at - 1] == old_value[from - 1]; --at, --from) ++size;
    found(ByteCopy{at, from, size});
    sent = at += size;
    old_end = from + size;
  }
  return true;
}

[[noreturn]] void does_not_fit() { fail(Code::kCorrupt, "a patch does not fit the one before it"); }

}  // namespace

size_t long_common_prefix(Bytes old_rest, Bytes rest) {
  // Most of a page is in a few long copies, which memcmp passes several times faster.
  constexpr size_t kStride = 256;
  size_t size = common_prefix(old_rest.substr(0, kStride), rest);
  if (size < kStride) return size;
  while (size + kStride <= std::min(old_rest.size(), rest.size()) &&
         std::memcmp(old_rest.data() + size, rest.data() + size, kStride) == 0)
    size += kStride;
  return size + common_prefix(old_rest.substr(size), rest.substr(size));
}

bool make_byte_patch(Bytes old_value, Bytes new_value, size_t most_bytes, std::string& patch) {
  PieceWriter out;
  size_t sent = 0;  // of the new value
  // A copy is found within a few blocks of its start.
  const auto may_fit = [&](size_t at) { return out.size() + (at - sent) <= 2 * most_bytes + 4 * kBlock; };
  const bool searched = search(old_value, new_value, may_fit, [&](const ByteCopy& copy) {
    out.add({new_value.substr(sent, copy.at - sent), copy.from, copy.size});
    sent = copy.at + copy.size;
  });
  if (!searched || out.size() + (new_value.size() - sent) > most_bytes) return false;
  patch = out.finish(new_value.substr(sent));
  return patch.size() <= most_bytes;
}

void add_copy(std::vector<ByteCopy>& copies, const ByteCopy& copy) {
  if (ByteCopy* last = copies.empty() ? nullptr : &copies.back();
      last != nullptr && last->at + last->size == copy.at && last->from + last->size == copy.from) {
    last->size += copy.size;
  } else {
    copies.push_back(copy);
  }
}

void find_copies(Bytes old_part, uint64_t from, Bytes new_part, uint64_t at, std::vector<ByteCopy>& copies) {
  // The search would miss a short end that has moved.
  const size_t same_end =
      std::ranges::mismatch(old_part | std::views::reverse, new_part | std::views::reverse).in1 -
      old_part.rbegin();
  new_part.remove_suffix(same_end);
  search(
      old_part, new_part, [](size_t) { return true; },
      [&](const ByteCopy& copy) { add_copy(copies, {at + copy.at, from + copy.from, copy.size}); });
  add_copy(copies, {at + new_part.size(), from + old_part.size() - same_end, same_end});
}

std::string byte_patch_with(std::span<const ByteCopy> copies, Bytes new_value) {
  PieceWriter out;
  uint64_t sent = 0;
  for (const auto& [at, from, size] : copies) {
    if (size <= kBytesPerCopy) continue;
    out.add({new_value.substr(sent, at - sent), from, size});
    sent = at + size;
  }
  return out.finish(new_value.substr(sent));
}

bool apply_byte_patch(Bytes old_value, Bytes patch, size_t most_bytes, std::string& value) {
  value.clear();
  return for_each_piece(patch, [&](const Piece& piece) {
    if (piece.from > old_value.size() || piece.size > old_value.size() - piece.from ||
        value.size() + piece.fresh.size() + piece.size > most_bytes) {
      return false;
    }
    value.append(piece.fresh).append(old_value.substr(piece.from, piece.size));
    return true;
  });
}

std::string join_byte_patches(Bytes first, Bytes second) {
  // The pieces of the first, each with the place in what it makes at which it ends.
  auto& between = per_thread<std::vector<std::pair<Piece, uint64_t>>>();
  between.clear();
  uint64_t made = 0;
  for_each_piece(first, [&](const Piece& piece) {
    if (__builtin_add_overflow(made + piece.fresh.size(), piece.size, &made)) does_not_fit();
    return between.emplace_back(piece, made), true;
  });
  PieceWriter out;
  auto next = between.begin();
  for_each_piece(second, [&](Piece wanted) {
    out.add_fresh(wanted.fresh);
    if (wanted.size == 0) return true;
    if (wanted.from > made || wanted.size > made - wanted.from) does_not_fit();
    // Takes what is wanted of the `size` bytes that end there: where that starts among them, and its size.
    const auto overlap = [&](uint64_t end, uint64_t size) {
      const uint64_t taken = std::min(wanted.size, end - std::min(end, wanted.from));
      const uint64_t start = taken == 0 ? 0 : wanted.from - (end - size);
      wanted.from += taken;
      wanted.size -= taken;
      return std::pair(start, taken);
    };
    // Most copies go on in the piece where the last one ended.
    const auto ends = [](const auto& each) { return each.second; };
    if (wanted.from >= next->second || (next != between.begin() && wanted.from < next[-1].second))
      next = std::ranges::upper_bound(between, wanted.from, {}, ends);
    for (;; ++next) {
      const auto& [piece, end] = *next;
      const auto [fresh_start, fresh_size] = overlap(end - piece.size, piece.fresh.size());
      const Bytes bytes = piece.fresh.substr(fresh_start, fresh_size);
      const auto [start, size] = overlap(end, piece.size);
      size == 0 ? out.add_fresh(bytes) : out.add({bytes, piece.from + start, size});
      if (wanted.size == 0) return true;
    }
  });
  return out.finish({});
}

}  // namespace tidemark
