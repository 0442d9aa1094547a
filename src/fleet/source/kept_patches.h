// The leaf patches of a chain's recent steps, for followers that are cold. The primary makes them while any
// follower may come to need them. A relay has only those that it has asked its own source for.
#pragma once

#include <map>

#include "fleet/source/cache_budget.h"

namespace tidemark {

class KeptPatches {
 public:
  struct Entry {
    Version target = 0;
    Message frame;  // a StepPatches
    Instant added;
    uint64_t serial = 0;
  };

  KeptPatches(const FleetContext& context, const CacheBudget& budget) : context_(context), budget_(budget) {}

  // By their steps' bases.
  [[nodiscard]] const std::map<Version, Entry>& entries() const { return entries_; }
  // Their bases, by serial: in the order in which they came.
  [[nodiscard]] const std::map<uint64_t, Version>& arrivals() const { return arrivals_; }
  [[nodiscard]] uint64_t bytes() const { return memory_.bytes(); }
  void add(Version base, Version target, Message frame);
  void trim();
  void clear();

  // A follower that takes patches has been heard of. If it crashes, it will need those from before its
  // return.
  void expect_a_need() { made_until_ = context_.now() + context_.tuning.patch_keep; }
  [[nodiscard]] bool worth_making() const { return context_.now() < made_until_; }

  // Says from which version on that feed needs them, if at all.
  void need(const void* feed, std::optional<Version> from);
  // The first that is needed and not here.
  [[nodiscard]] std::optional<Version> lacked_from() const;

 private:
  // By all feeds that can still be helped.
  [[nodiscard]] std::optional<Version> needed_from() const;
  void erase(Version base);

  const FleetContext& context_;
  const CacheBudget& budget_;
  std::map<Version, Entry> entries_;
  std::map<uint64_t, Version> arrivals_;
  uint64_t next_serial_ = 0;
  Charge memory_{budget_.patches};
  Version lost_before_ = 0;  // for lack of room
  Instant made_until_;
  std::map<const void*, Version> needs_;
};

}  // namespace tidemark
