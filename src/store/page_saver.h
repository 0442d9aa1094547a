// Stores the pages of one checkpoint, each as a patch on what the last header has in its position if that is
// much smaller, and otherwise whole. Thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "store/disk/page_sink.h"

namespace tidemark {

class PageSaver {
 public:
  struct Plan {
    Ref saved_root;
    const SegmentSet& avoided;  // Nothing is built on their records. They must not change meanwhile.
    unsigned patched_levels;    // from the leaves up
    // Whether the cleaner will see to it, if the chain at this place needs one of those segments.
    std::function<bool(uint64_t)> left_to_cleaner;
  };

  PageSaver(PageFile& file, PageSink& sink, const Plan& plan)
      : file_(file),
        sink_(sink),
        saved_root_(plan.saved_root),
        avoided_(plan.avoided),
        patched_levels_(plan.patched_levels),
        left_to_cleaner_(plan.left_to_cleaner) {}

  // From now on, a leaf that was changed blind is saved without a wait for the disk, if need be as a patch on
  // top of unread records. It then inherits their count from the leaf that had them, which must be one of
  // these, and must not be counted as dropped. Not while saving. See journal/scattered-changes.md.
  void stack_on(boost::unordered_flat_set<uint64_t> dropped) { stackable_ = std::move(dropped); }

  // For an unsaved page, all of whose children have been saved. Sets its saved_where.
  void save(const Ref& ref);
  // Reads what saving the pending leaves among these will need.
  void prefetch_for(std::span<const Ref> pages) const;
  // Likewise from memory, for a few that are about to be saved.
  void expect(std::span<const Ref> pages) const;
  // Whether a page of this checkpoint needs the record. Not while saving.
  [[nodiscard]] bool builds_on(uint64_t where) const { return built_on_.contains(where); }
  // Likewise, the stored leaves that must stay counted although they were dropped.
  [[nodiscard]] const auto& inherited() const { return inherited_; }
  [[nodiscard]] bool met_damage() const { return met_damage_; }

 private:
  struct Record {
    std::string bytes;
    ChainPlaces earlier{};  // none if it is whole
  };

  struct Foundation {
    ChainPlaces records;  // none if the page is to be whole
    size_t room = 0;
  };

  [[nodiscard]] std::optional<Ref> predecessor(const Page& page) const;
  [[nodiscard]] bool is_unfit(uint64_t where) const;
  [[nodiscard]] Foundation choose_foundation(const Page& page, std::span<const uint64_t> chain) const;
  [[nodiscard]] std::optional<Record> make_patch(const Page& page, const Ref& old, Bytes flat) const;
  [[nodiscard]] std::optional<Record> lay_on(Foundation foundation, const Ref& old,
                                             std::optional<std::string> record) const;
  [[nodiscard]] std::optional<Record> record_of_pending(const Ref& ref, Access access) const;
  [[nodiscard]] std::optional<Record> try_whole(const Ref& pending, Access access) const;
  [[nodiscard]] bool may_stack(const Page& pending) const;
  void save_pending(const Ref& ref);
  bool save_unread(const Ref& pending);
  void add(const Ref& ref, Record record, bool cold, std::optional<Version> age);

  PageFile& file_;
  PageSink& sink_;
  const Ref saved_root_;
  const SegmentSet& avoided_;
  const unsigned patched_levels_;
  const std::function<bool(uint64_t)> left_to_cleaner_;
  boost::unordered_flat_set<uint64_t> stackable_;
  std::atomic<bool> met_damage_ = false;
  std::mutex mutex_;
  boost::unordered_flat_set<uint64_t> built_on_;
  boost::unordered_flat_set<uint64_t> inherited_;
};

}  // namespace tidemark
