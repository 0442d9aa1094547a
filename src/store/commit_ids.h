// The versions of the most recent commits that carried an id. They are kept out of the tree, so that they
// cost followers nothing: the write-ahead log has the newest, and each checkpoint moves those to a log of
// their own. The store's write lock guards every call but save() and trim(), which only the checkpoint makes.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "store/commit.h"
#include "store/disk/manifest.h"

namespace tidemark {

class CommitIds {
 public:
  struct Entry {
    CommitId id;
    Version version;
  };
  struct Capture {
    std::string entries;
    bool cleared = false;
  };

  // If some cannot be read, it forgets those and the ones saved after them, unless `accept_damage` throws.
  CommitIds(Log& log, LogSpan saved, size_t window, const std::function<void(const Error&)>& accept_damage);

  [[nodiscard]] std::optional<Version> find(const CommitId& id) const;
  void remember(const Entry& entry);
  // For a tree that came from another node, on whose history these commits may not lie.
  void clear();

  Capture capture();
  // Returns what the next header must name. Can be repeated after kNoSpace.
  LogSpan save(Capture& capture);
  void trim(LogSpan saved) { log_.trim(saved.start); }

 private:
  // The index holds only each entry's number, which is a sixth of its size.
  struct ByNumber {
    using is_transparent = void;
    const CommitIds* owner;
    [[nodiscard]] CommitId id(uint32_t number) const { return owner->entry(number).id; }
    [[nodiscard]] static CommitId id(const CommitId& itself) { return itself; }
    size_t operator()(const auto& key) const { return id(key)[0]; }
    bool operator()(const auto& a, const auto& b) const { return id(a) == id(b); }
  };
  struct SavedRecord {
    LogOffset start;
    size_t entries;
  };

  // A std::deque's blocks of 512 bytes would scatter over the heap in time, each keeping a page of it in use.
  using LargeBlocks = boost::container::deque_options_t<boost::container::block_size<8192>>;

  [[nodiscard]] const Entry& entry(uint32_t number) const { return entries_[number - first_number_]; }

  Log& log_;
  size_t window_;
  boost::container::deque<Entry, void, LargeBlocks> entries_;
  uint32_t first_number_ = 0;
  boost::unordered_flat_set<uint32_t, ByNumber, ByNumber> index_{0, ByNumber{this}, ByNumber{this}};
  size_t unsaved_ = 0;
  bool cleared_ = false;

  std::deque<SavedRecord> records_;
  size_t saved_entries_ = 0;
};

}  // namespace tidemark
