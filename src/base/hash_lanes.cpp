#include "base/hash_lanes.h"

#include <algorithm>
#include <utility>

namespace tidemark {
namespace {

#ifdef __x86_64__

#define TIDEMARK_WIDE [[gnu::target("avx512f,avx512bw")]]

// FIPS 180-4, with one 32-bit word of each message in a vector.
using Words = uint32_t __attribute__((vector_size(4 * kHashLanes)));
using Octets = uint8_t __attribute__((vector_size(sizeof(Words))));

constexpr size_t kBlockBytes = 64;
constexpr size_t kBlocksAhead = 3;
constexpr std::array<uint32_t, 8> kFirstState{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a,
                                              0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19};
constexpr std::array<uint32_t, 64> kRoundKeys{
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2};

class PaddedMessage {
 public:
  void assign(Bytes message) {
    whole_ = message.substr(0, message.size() / kBlockBytes * kBlockBytes);
    const size_t rest = message.substr(whole_.size()).copy(tail_.data(), kBlockBytes);
    const size_t tail_bytes = rest + 1 + sizeof(uint64_t) <= kBlockBytes ? kBlockBytes : 2 * kBlockBytes;
    tail_[rest] = '\x80';
    store_fixed(&tail_[tail_bytes - sizeof(uint64_t)], std::byteswap(uint64_t{8} * message.size()));
    blocks_ = (whole_.size() + tail_bytes) / kBlockBytes;
  }
  [[nodiscard]] size_t blocks() const { return blocks_; }
  // Past the end, any bytes.
  [[nodiscard]] const char* block(size_t index) const {
    const size_t offset = index * kBlockBytes;
    return offset < whole_.size() ? whole_.data() + offset : &tail_[(offset - whole_.size()) % tail_.size()];
  }

 private:
  Bytes whole_;
  std::array<char, 2 * kBlockBytes> tail_{};
  size_t blocks_ = 0;
};

TIDEMARK_WIDE inline Words rotated(Words words, int bits) { return words >> bits | words << (32 - bits); }

// Keeps the compiler from regrouping a sum. Each round waits for the one before, so the order of its
// additions sets the speed.
TIDEMARK_WIDE inline Words grouped(Words words) {
  asm("" : "+v"(words));
  return words;
}

template <size_t... kByte>
TIDEMARK_WIDE inline Words big_endian(const char* block, std::index_sequence<kByte...> /*all*/) {
  Octets octets;
  std::memcpy(&octets, block, sizeof octets);
  return reinterpret_cast<Words>(__builtin_shufflevector(octets, octets, (kByte ^ 3)...));
}

// Four perfect shuffles of the rows transpose them.
TIDEMARK_WIDE inline void transpose(std::array<Words, kHashLanes>& rows) {
#pragma GCC unroll 4
  for (int pass = 0; pass < 4; ++pass) {
    const std::array<Words, kHashLanes> old = rows;
#pragma GCC unroll 8
    for (size_t i = 0; i < kHashLanes / 2; ++i) {
      const Words a = old[i];
      const Words b = old[i + kHashLanes / 2];
      rows[2 * i] = __builtin_shufflevector(a, b, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
      rows[2 * i + 1] =
          __builtin_shufflevector(a, b, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
    }
  }
}

TIDEMARK_WIDE inline void compress(std::array<Words, 8>& state, std::array<Words, 16>& schedule) {
  auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
  for (size_t round = 0; round < kRoundKeys.size(); ++round) {
    Words& word = schedule[round % 16];
    if (round >= 16) {
      const Words early = schedule[(round + 1) % 16];
      const Words late = schedule[(round + 14) % 16];
      word += (rotated(early, 7) ^ rotated(early, 18) ^ early >> 3) + schedule[(round + 9) % 16] +
              (rotated(late, 17) ^ rotated(late, 19) ^ late >> 10);
    }
    const Words known = grouped(h + kRoundKeys[round] + word);
    const Words first =
        grouped(grouped(known + (g ^ (e & (f ^ g)))) + (rotated(e, 6) ^ rotated(e, 11) ^ rotated(e, 25)));
    const Words second =
        grouped((rotated(a, 2) ^ rotated(a, 13) ^ rotated(a, 22)) + ((a & b) | (c & (a | b))));
    h = g, g = f, f = e, e = d + first, d = c, c = b, b = a, a = first + second;
  }
  state = {state[0] + a, state[1] + b, state[2] + c, state[3] + d,
           state[4] + e, state[5] + f, state[6] + g, state[7] + h};
}

TIDEMARK_WIDE void hash_side_by_side(std::span<const Bytes> messages,
                                     std::array<Digest, kHashLanes>& digests) {
  std::array<PaddedMessage, kHashLanes> lanes;
  for (size_t lane = 0; lane < messages.size(); ++lane) lanes[lane].assign(messages[lane]);
  std::array<Words, 8> state{};
  for (size_t i = 0; i < state.size(); ++i) state[i] += kFirstState[i];

  // Until the shortest message ends, no lane needs a look of its own.
  const size_t together = std::ranges::min(messages, {}, &Bytes::size).size() / kBlockBytes;
  std::array<const char*, kHashLanes> starts{};
  for (size_t lane = 0; lane < kHashLanes; ++lane) starts[lane] = messages[lane % messages.size()].data();

  for (size_t block = 0, unfinished = messages.size(); unfinished > 0; ++block) {
    const size_t offset = block < together ? block * kBlockBytes : 0;
    for (size_t lane = 0; block >= together && lane < kHashLanes; ++lane)
      starts[lane] = lanes[lane].block(block);
    std::array<Words, kHashLanes> schedule;  // NOLINT(*-member-init): filled next
#pragma GCC unroll 16
    for (size_t lane = 0; lane < kHashLanes; ++lane) {
      schedule[lane] = big_endian(starts[lane] + offset, std::make_index_sequence<kBlockBytes>());
      // The processor does not foresee sixteen streams.
      __builtin_prefetch(starts[lane] + offset + kBlocksAhead * kBlockBytes);
    }
    transpose(schedule);
    compress(state, schedule);
    if (block < together) continue;
    for (size_t lane = 0; lane < kHashLanes; ++lane) {
      if (lanes[lane].blocks() != block + 1) continue;
      std::array<uint32_t, 8> words{};
      for (size_t i = 0; i < words.size(); ++i) words[i] = std::byteswap(uint32_t{state[i][lane]});
      digests[lane] = std::bit_cast<Digest>(words);
      --unfinished;
    }
  }
}

#endif

}  // namespace

std::array<Digest, kHashLanes> sha256_each(std::span<const Bytes> messages) {
  TIDEMARK_CHECK(messages.size() <= kHashLanes);
  std::array<Digest, kHashLanes> digests{};
#ifdef __x86_64__
  // Empty lanes take as long as full ones.
  if (messages.size() >= kHashLanes / 2 && __builtin_cpu_supports("avx512bw")) {
    hash_side_by_side(messages, digests);
    return digests;
  }
#endif
  for (size_t i = 0; i < messages.size(); ++i) digests[i] = sha256({messages[i]});
  return digests;
}

}  // namespace tidemark
