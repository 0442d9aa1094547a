#include "store/disk/page_codec.h"

#include <zdict.h>
#define ZSTD_STATIC_LINKING_ONLY  // for two constants, which Packers guards
#include <zstd.h>

#include <algorithm>

#include "base/per_thread.h"
#include "store/disk/shared_text.h"

namespace tidemark {
namespace {

constexpr PageCodec::Method kNone = 0;
constexpr PageCodec::Method kPlain = 1;

// Higher levels are slower and no better on single pages: journal/stored-pages.md.
constexpr int kLevel = 1;
// A small table is cheap to copy for each page, which then needs one search and not two:
// journal/cheap-staging.md.
constexpr int kHashLog = 10;
constexpr int kShortestMatch = 6;
constexpr size_t kSampleBytes = 512 << 10;
constexpr size_t kMostSamples = 160;
constexpr size_t kEveryNthIsTested = 5;
// Text enters a dictionary only if this many different leaves have it: journal/text-in-dictionaries.md.
constexpr size_t kLeastLeaves = 8;
// Other nodes' dictionaries leave room for this many of its own.
constexpr size_t kRoomForOwn = 8;
// A trial takes as long as compressing a few thousand pages.
constexpr uint64_t kShortestPause = 8192;
constexpr uint64_t kLongestPackingPause = 1 << 20;
// Sampling moves on to another kind if this many pages go by without one of its own.
constexpr uint64_t kPatience = 4096;
// Once so many pages of a kind in a row have not shrunk, few are tried.
constexpr uint32_t kMostFailures = 16;
constexpr uint32_t kPagesPerRetry = 128;
// RFC 8878: the magic number, a content size of 0, and a last block of no bytes.
constexpr Bytes kEmptyFrame("\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00", 9);

template <auto kFree>
struct Free {
  void operator()(auto* object) const { kFree(object); }
};

ZSTD_DCtx& unpacking_context() {
  auto& context = per_thread<std::unique_ptr<ZSTD_DCtx, Free<ZSTD_freeDCtx>>>();
  if (!context) context.reset(ZSTD_createDCtx());
  if (!context) throw std::bad_alloc();
  return *context;
}

// Contexts that have digested one dictionary, or none. There are as many as have been needed at once.
class Packers {
 public:
  explicit Packers(Bytes dictionary = {}) : dictionary_(dictionary) {}

  // Returns the size, or that of `flat` if it does not repay unpacking the page at every read.
  size_t pack(Bytes flat, char* to) {
    Context context = take();
    const size_t size = ZSTD_compress2(context.get(), to, flat.size() / 8 * 7, flat.data(), flat.size());
    const std::lock_guard lock(mutex_);
    idle_.push_back(std::move(context));
    return ZSTD_isError(size) == 0 ? size : flat.size();
  }

 private:
  using Context = std::unique_ptr<ZSTD_CCtx, Free<ZSTD_freeCCtx>>;

  Context take() {
    const std::lock_guard lock(mutex_);
    if (idle_.empty()) return make();
    Context context = std::move(idle_.back());
    idle_.pop_back();
    return context;
  }

  [[nodiscard]] Context make() const {
    Context context(ZSTD_createCCtx());
    if (!context) throw std::bad_alloc();
    const auto set = [&](ZSTD_cParameter parameter, int value) {
      TIDEMARK_CHECK(ZSTD_isError(ZSTD_CCtx_setParameter(context.get(), parameter, value)) == 0);
    };
    set(ZSTD_c_compressionLevel, kLevel);
    if (dictionary_.empty()) return context;
    set(ZSTD_c_hashLog, kHashLog);
    set(ZSTD_c_minMatch, kShortestMatch);
    set(ZSTD_c_dictIDFlag, 0);
    // Another release may give this parameter's number another meaning.
    if (ZSTD_versionNumber() == ZSTD_VERSION_NUMBER) set(ZSTD_c_forceAttachDict, ZSTD_dictForceCopy);
    TIDEMARK_CHECK(
        ZSTD_isError(ZSTD_CCtx_loadDictionary(context.get(), dictionary_.data(), dictionary_.size())) == 0);
    return context;
  }

  Bytes dictionary_;
  std::mutex mutex_;
  std::vector<Context> idle_;
};

}  // namespace

// Makes dictionaries from the samples that are not tested. One is empty if they give nothing to learn.
class PageCodec::Trainer {
 public:
  Trainer(const std::vector<Sample>& samples, size_t bytes) : bytes_(bytes) {
    std::vector<const Sample*> apart;
    for (size_t i = 0; i < samples.size(); ++i) {
      if (i % kEveryNthIsTested == 0) continue;
      const Sample& sample = samples[i];
      joined_.append(sample.flat);
      sizes_.push_back(sample.flat.size());
      // One record is in many samples if its leaf is written again and again.
      const auto overlaps = [&](const Sample* other) {
        return sample.first_key <= other->last_key && other->first_key <= sample.last_key;
      };
      if (std::ranges::any_of(apart, overlaps)) continue;
      apart.push_back(&sample);
      different_.emplace_back(sample.flat);
    }
  }

  [[nodiscard]] bool has_enough_leaves() const { return different_.size() >= kLeastLeaves; }

  [[nodiscard]] std::string trained() const {
    std::string made(bytes_, '\0');
    made = cut(made, ZDICT_trainFromBuffer(made.data(), bytes_, joined_.data(), sizes_.data(), count()));
    const size_t tables = ZDICT_getDictHeaderSize(made.data(), made.size());
    if (ZDICT_isError(tables) != 0) return {};
    return with_tables(shared_text(Bytes(made).substr(tables), different_, kLeastLeaves));
  }

  // Of slices taken at even intervals. It is a few percent worse, and takes a twentieth of the time.
  // It is only for a trial, since it holds any text.
  [[nodiscard]] std::string rough() const {
    constexpr size_t kSlices = 8;
    std::string slices;
    for (size_t i = 0; i < kSlices; ++i)
      slices.append(joined_, i * joined_.size() / kSlices, bytes_ / kSlices);
    return with_tables(slices);
  }

 private:
  [[nodiscard]] std::string with_tables(Bytes text) const {
    if (text.empty()) return {};
    std::string made(bytes_, '\0');
    return cut(made, ZDICT_finalizeDictionary(made.data(), bytes_, text.data(), text.size(), joined_.data(),
                                              sizes_.data(), count(), {.compressionLevel = kLevel}));
  }
  static std::string cut(const std::string& made, size_t size) {
    return made.substr(0, ZDICT_isError(size) == 0 ? size : 0);
  }
  [[nodiscard]] unsigned count() const { return static_cast<unsigned>(sizes_.size()); }

  size_t bytes_;
  std::string joined_;
  std::vector<size_t> sizes_;
  std::vector<Bytes> different_;  // no record is in two of them
};

struct PageCodec::Dictionary {
  explicit Dictionary(std::string content)
      : bytes(std::move(content)), packers(bytes), unpacker(ZSTD_createDDict(bytes.data(), bytes.size())) {
    if (unpacker) return;
    // Nothing says why it failed, but this parses the dictionary too, and needs no more memory for that.
    if (ZSTD_isError(ZSTD_decompress_usingDict(&unpacking_context(), nullptr, 0, kEmptyFrame.data(),
                                               kEmptyFrame.size(), bytes.data(), bytes.size())) == 0)
      throw std::bad_alloc();
    fail(Code::kCorrupt, "a dictionary of the data file is damaged");
  }

  std::string bytes;
  mutable Packers packers;
  std::unique_ptr<ZSTD_DDict, Free<ZSTD_freeDDict>> unpacker;
};

PageCodec::PageCodec(Geometry geometry) : geometry_(geometry), empty_(std::make_unique<Dictionary>("")) {}
PageCodec::~PageCodec() = default;

const PageCodec::Dictionary* PageCodec::dictionary_of(Method method) const {
  const size_t index = method - size_t{kFirstDictionary};
  return method >= kFirstDictionary && index < count_ ? dictionaries_.at(index).get() : nullptr;
}

size_t PageCodec::pack(const Dictionary* dictionary, Bytes flat, char* to) const {
  return (dictionary != nullptr ? dictionary : empty_.get())->packers.pack(flat, to);
}

PageCodec::Method PageCodec::compress(const Page& page, Bytes flat, std::string& out) {
  Kind* kind = nullptr;
  // The pages above the leaves are mostly hashes.
  if (page.level() == Page::kValueLevel || (page.is_leaf() && page.count() > 0)) {
    kind = page.is_leaf() ? &kinds_.at(static_cast<uint8_t>(page.key(0)[0]) % (kinds_.size() - 1))
                          : &kinds_.back();
    ++pages_;
    if (kind->pages++ >= kind->next_trial) sample(*kind, page, flat);
  }
  const Method method = kind != nullptr ? kind->method.load() : kPlain;
  const uint32_t failures = kind != nullptr ? kind->failures.load() : 0;
  const size_t start = out.size();
  const bool tries = failures < kMostFailures || failures % kPagesPerRetry == 0;
  size_t size = flat.size();
  out.resize_and_overwrite(start + size, [&](char* bytes, size_t /*room*/) {
    if (tries) size = pack(dictionary_of(method), flat, bytes + start);
    if (size == flat.size()) flat.copy(bytes + start, size);
    return start + size;
  });
  if (kind != nullptr && (failures != 0 || size == flat.size()))
    kind->failures = size < flat.size() ? 0 : failures + 1;
  return size < flat.size() ? method : kNone;
}

bool PageCodec::expand(Method method, Bytes content, std::string& flat) const {
  if (method == kNone) {
    flat.assign(content);
    return true;
  }
  const Dictionary* dictionary = dictionary_of(method);
  const auto size = ZSTD_getFrameContentSize(content.data(), content.size());
  if (size > geometry_.page_size || (method != kPlain && dictionary == nullptr)) return false;
  ZSTD_DCtx& context = unpacking_context();
  const ZSTD_DDict* unpacker = dictionary != nullptr ? dictionary->unpacker.get() : nullptr;
  const auto unpack = [&](Bytes frame) {
    return ZSTD_decompress_usingDDict(&context, flat.data(), size, frame.data(), frame.size(), unpacker);
  };
  flat.resize(size);
  // zstd takes a dictionary that its last frame did not use for a cold one, and then decodes more slowly.
  unpack(kEmptyFrame);
  return unpack(content) == size;
}

// One kind is sampled at a time, which bounds the memory.
void PageCodec::sample(Kind& kind, const Page& page, Bytes flat) {
  std::unique_lock lock(mutex_);
  if (kind.pages <= kind.next_trial) return;
  if (sampled_ != &kind) {
    if (sampled_ != nullptr && pages_ - sampled_at_ < kPatience) return;
    samples_.clear();
    sampled_ = &kind;
  }
  sampled_at_ = pages_;
  Sample& taken = samples_.emplace_back(std::string(flat));
  if (page.is_leaf()) {
    taken.first_key = page.key(0).str();
    taken.last_key = page.key(page.count() - 1).str();
  }
  if (samples_.size() < std::min(kMostSamples, kSampleBytes / geometry_.page_size)) return;
  const std::vector<Sample> samples = std::exchange(samples_, {});
  sampled_ = nullptr;
  kind.next_trial = kind.pages + std::clamp<uint64_t>(3 * kind.pages, kShortestPause, kLongestPackingPause);
  lock.unlock();
  kind.method = choose(samples);
}

PageCodec::Method PageCodec::choose(const std::vector<Sample>& samples) {
  std::string scratch(geometry_.page_size, '\0');
  const auto bytes_with = [&](const Dictionary* dictionary) {
    size_t bytes = 0;
    for (size_t i = 0; i < samples.size(); i += kEveryNthIsTested)
      bytes += pack(dictionary, samples[i].flat, scratch.data());
    return bytes;
  };
  std::pair best(bytes_with(nullptr), kPlain);
  for (Method method = kFirstDictionary; dictionary_of(method) != nullptr; ++method)
    best = std::min(best, {bytes_with(dictionary_of(method)), method});
  if (count_ == kMostDictionaries) return best.second;
  const Trainer trainer(samples, std::min<size_t>(kLargestDictionary, geometry_.page_size * size_t{2}));
  // A dictionary stays for good, so a new one has to be clearly better, and more so when there are many.
  const auto saves = [&](const Dictionary& dictionary, size_t percent) {
    return bytes_with(&dictionary) * 100 <= best.first * (100 - percent - count_);
  };
  // Training holds up a checkpoint, and most trials would find nothing.
  if (!trainer.has_enough_leaves() || !saves(Dictionary(trainer.rough()), 1)) return best.second;
  auto dictionary = std::make_unique<Dictionary>(trainer.trained());
  if (!saves(*dictionary, 5)) return best.second;
  const std::lock_guard lock(mutex_);
  return count_ < kMostDictionaries ? add(std::move(dictionary)) : best.second;
}

PageCodec::Method PageCodec::add(std::unique_ptr<Dictionary> dictionary) {
  dictionaries_.at(count_) = std::move(dictionary);
  return static_cast<Method>(kFirstDictionary + count_++);
}

std::vector<std::string> PageCodec::dictionaries() const {
  std::vector<std::string> all(count_);
  for (size_t i = 0; i < all.size(); ++i) all[i] = dictionaries_.at(i)->bytes;
  return all;
}

Bytes PageCodec::dictionary_for(Method method) const {
  const Dictionary* dictionary = dictionary_of(method);
  return dictionary != nullptr ? dictionary->bytes : Bytes();
}

std::optional<PageCodec::Method> PageCodec::adopt(Bytes dictionary) {
  if (dictionary.empty()) return kPlain;
  Method method = kFirstDictionary;
  const auto find = [&] {
    while (dictionary_of(method) != nullptr && dictionary_for(method) != dictionary) ++method;
    return dictionary_of(method) != nullptr && dictionary_for(method) == dictionary;
  };
  if (find()) return method;
  const std::lock_guard lock(mutex_);
  if (find()) return method;
  if (count_ >= kMostDictionaries - kRoomForOwn) return std::nullopt;
  return add(std::make_unique<Dictionary>(std::string(dictionary)));
}

void PageCodec::learn(const std::vector<std::string>& dictionaries) {
  const std::lock_guard lock(mutex_);
  while (count_ < dictionaries.size()) add(std::make_unique<Dictionary>(dictionaries[count_]));
}

void write_dictionaries(std::string& out, const std::vector<std::string>& dictionaries) {
  put_varint(out, dictionaries.size());
  for (const std::string& dictionary : dictionaries) put_sized(out, dictionary);
}

std::vector<std::string> read_dictionaries(ByteReader& reader) {
  const uint64_t count = reader.varint();
  if (count > PageCodec::kMostDictionaries) fail(Code::kCorrupt, "the data file has too many dictionaries");
  std::vector<std::string> dictionaries(count);
  for (std::string& dictionary : dictionaries) dictionary = reader.sized();
  return dictionaries;
}

}  // namespace tidemark
