#pragma once

#include <span>
#include <string>

#include "page/page.h"

namespace tidemark {

enum class Access : uint8_t {
  kKeep,             // keep the page cached
  kOnce,             // for long walks: use the cache, but do not push hot pages out of it
  kCachedOnly,       // throw NotCached instead of reading the disk
  kKeepIfPrompt,     // as kKeep if the operating system has the page in memory, else as kCachedOnly
  kOffer,            // for clients: a full cache takes a leaf only when it is asked for a second time
  kOfferIfPrompt,    // as kOffer if the operating system has the page in memory, else as kCachedOnly
  kOfferIfFree,      // likewise, for one who will otherwise do without, so the disk is not even asked
  kToAmend,          // for a leaf whose successor is about to be checked, which checks it too
  kToAmendIfPrompt,  // likewise, but as kCachedOnly if the operating system does not have it in memory
  kToAmendOnce,      // as kToAmend, but it leaves the caches as kOnce does
  kFromFile,         // read and check the stored copy, even if the page is cached
  kFromDisk,         // likewise, and not from the operating system's cache, which may hide a rotten disk
};

constexpr bool waits_for_disk(Access access) {
  return access != Access::kCachedOnly && access != Access::kKeepIfPrompt &&
         access != Access::kOfferIfPrompt && access != Access::kOfferIfFree &&
         access != Access::kToAmendIfPrompt;
}

constexpr bool amends(Access access) {
  return access == Access::kToAmend || access == Access::kToAmendIfPrompt || access == Access::kToAmendOnce;
}

constexpr bool is_once(Access access) { return access == Access::kOnce || access == Access::kToAmendOnce; }

constexpr bool uses_cache(Access access) {
  return access != Access::kFromFile && access != Access::kFromDisk;
}

struct NotCached {};

// Gives pages for Refs. Every page from disk is checked against its Ref; a bad one throws Error(kCorrupt).
class PageSource {
 public:
  virtual ~PageSource() = default;
  [[nodiscard]] virtual PageHandle load(const Ref& ref, Access access) const = 0;
  // Starts reading the page, unless it is in memory, and does not wait.
  virtual void prefetch(const Ref& ref) const = 0;
  // The same for many. It waits for their patches, which say where the rest of each page lies.
  virtual void prefetch_all(std::span<const Ref> refs) const {
    for (const Ref& ref : refs) prefetch(ref);
  }
  // A few pages are about to be loaded. It asks the processor for what memory has of them, and reads nothing.
  virtual void expect(std::span<const Ref> /*refs*/) const {}
  [[nodiscard]] virtual Geometry geometry() const = 0;
  // No large value was written after this version. It is a hint, which spares a search for them.
  [[nodiscard]] virtual Version newest_large_value() const { return kVersionLimit; }
  virtual void note_large_value(Version /*birth*/) const {}

  // The value of a leaf's cell: the cell's own bytes, or `buffer` after reading a large value into it.
  Bytes value(const Cell& cell, std::string& buffer, Access access) const;
};

}  // namespace tidemark
