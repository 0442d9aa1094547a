// When keys were last erased. A stamp tells that a gap between two keys has changed, but not which key it
// held, and a key must not count as written because its neighbour was. The latest erases are known exactly,
// and all earlier ones in outline.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "store/commit.h"
#include "store/erase_outline.h"

namespace tidemark {

class RecentErases {
 public:
  RecentErases() = default;
  explicit RecentErases(EraseOutline forgotten) : forgotten_(std::move(forgotten)) {}

  // Takes the erase of a key that was there, of a range or of a page. Versions must not go back.
  void note(const Operation& erase, Version version);
  // A change notes its erases apart, and they are added here only once it is made.
  void add(const RecentErases& later);

  // Whether it knows of an erase after that version, and whether it may have forgotten one.
  [[nodiscard]] bool has_erased(Bytes key, Version after) const;
  [[nodiscard]] bool may_have_forgotten(Bytes key, Version after) const {
    return forgotten_.last_erase(key) > after;
  }
  // Of all erases.
  [[nodiscard]] EraseOutline outline() const;

 private:
  // Erases that are forgotten together.
  struct Period {
    void add_range(const std::string& low, const std::string& high, Version version);
    void add_to(EraseOutline& other) const;
    [[nodiscard]] Version last_range(Bytes key) const;
    [[nodiscard]] Version last_erase(Bytes key) const;

    boost::unordered_flat_map<size_t, Version> keys;     // by their hashes
    std::map<std::string, Version, std::less<>> ranges;  // from each bound up to the next
    size_t range_bytes = 0;
    EraseOutline outline;
    // A change's few keys go straight into the store's outline, which mostly has a piece for them already.
    std::vector<std::pair<std::string, Version>> not_outlined;
  };

  void forget_if_full();

  Period newer_;
  Period older_;
  EraseOutline forgotten_;
};

}  // namespace tidemark
