// Whether a key has been written since a version: the one check behind IFUNWRITTEN and WATCH.
#pragma once

#include "store/readable.h"
#include "store/recent_erases.h"

namespace tidemark {

class TreeReader;

// Only kNo lets a condition pass.
enum class Written : uint8_t { kNo, kYes, kForgotten, kOffHistory };

class WriteCheck {
 public:
  // As in StoreOptions.
  using RequireOnHistory = std::function<void(const Label&, Version)>;

  // `label` is the tree's. Of the erases that led to it, the tip has those that are `made`.
  WriteCheck(const TreeReader& tree, const Label& label, const RecentErases& made,
             const RecentErases& pending, const RequireOnHistory& require_on_history)
      : tree_(tree), label_(label), made_(made), pending_(pending), require_on_history_(require_on_history) {}

  // Whether a commit after that version put or erased the key, or a range around it.
  [[nodiscard]] Written after(Bytes key, Version version) const;

 private:
  [[nodiscard]] bool is_on_history(Version version) const;

  const TreeReader& tree_;
  const Label& label_;
  const RecentErases& made_;
  const RecentErases& pending_;
  const RequireOnHistory& require_on_history_;
  mutable Version last_on_history_ = 0;  // a commit's conditions mostly name the same
};

}  // namespace tidemark
