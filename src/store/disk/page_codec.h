// Compresses single pages, with dictionaries that it trains on the pages themselves. Keys that begin alike
// mostly have values that look alike, so it chooses a dictionary for each first byte. Thread-safe.
// Every header and staging note carries all dictionaries, and none is ever taken away. So they hold only text
// that many leaves share.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "page/page.h"

namespace tidemark {

class PageCodec {
 public:
  // 0 is no compression, 1 is zstd alone, and the others are zstd with a dictionary.
  using Method = uint8_t;
  static constexpr Method kFirstDictionary = 2;
  static constexpr size_t kMostDictionaries = 32;
  // A larger one is slower and no better on single pages: journal/stored-pages.md.
  static constexpr size_t kLargestDictionary = 8192;

  explicit PageCodec(Geometry geometry);
  ~PageCodec();

  // Appends at most flat.size() bytes to `out`.
  Method compress(const Page& page, Bytes flat, std::string& out);
  // False if the bytes make no sense.
  [[nodiscard]] bool expand(Method method, Bytes content, std::string& flat) const;

  [[nodiscard]] std::vector<std::string> dictionaries() const;
  // Empty if the method has none.
  [[nodiscard]] Bytes dictionary_for(Method method) const;
  // The method for frames that were made elsewhere with this dictionary, which may be empty. Nothing if it is
  // new here, and there is no room for it.
  std::optional<Method> adopt(Bytes dictionary);
  // Takes those that it lacks from a longer list. Throws kCorrupt for one that zstd refuses.
  void learn(const std::vector<std::string>& dictionaries);

 private:
  struct Dictionary;
  struct Sample {
    std::string flat;
    // Of a leaf. Both are empty for a part of a large value.
    std::string first_key;
    std::string last_key;
  };
  class Trainer;
  struct Kind {
    std::atomic<Method> method = 1;
    std::atomic<uint32_t> failures = 0;  // pages in a row that were stored as they are
    std::atomic<uint64_t> pages = 0;
    std::atomic<uint64_t> next_trial = 0;
  };

  [[nodiscard]] const Dictionary* dictionary_of(Method method) const;
  size_t pack(const Dictionary* dictionary, Bytes flat, char* to) const;
  void sample(Kind& kind, const Page& page, Bytes flat);
  Method choose(const std::vector<Sample>& samples);
  Method add(std::unique_ptr<Dictionary> dictionary);

  Geometry geometry_;
  std::array<std::unique_ptr<Dictionary>, kMostDictionaries> dictionaries_;
  std::unique_ptr<Dictionary> empty_;
  std::atomic<size_t> count_ = 0;
  std::array<Kind, 65> kinds_;  // the last is for large values
  std::atomic<uint64_t> pages_ = 0;

  std::mutex mutex_;  // guards adding a dictionary, and all below
  const Kind* sampled_ = nullptr;
  uint64_t sampled_at_ = 0;  // in pages
  std::vector<Sample> samples_;
};

void write_dictionaries(std::string& out, const std::vector<std::string>& dictionaries);
std::vector<std::string> read_dictionaries(ByteReader& reader);

}  // namespace tidemark
