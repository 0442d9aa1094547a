// How a member keeps in touch with the coordinator, and how the primary keeps its record true.
#pragma once

#include "group/leader.h"
#include "group/record_pace.h"

namespace tidemark::group {

class Recorder {
 public:
  // `on_record` gets each record that is read.
  Recorder(Core& core, Registry& registry, std::function<void(const GroupRecord&)> on_record)
      : core_(core), registry_(registry), on_record_(std::move(on_record)) {}

  // `leader` is null on a standby.
  void tick(const Leader* leader, bool hears_primary);
  // Whether the coordinator has had its chance to tell this member of a term that a rollback took from it.
  [[nodiscard]] bool consulted() const { return core_.context.now() >= consulted_at_; }

 private:
  struct Errand {
    bool leads = false;
    bool lost = false;  // it hears no primary
    std::optional<Place> place;
    bool goes_alone = false;  // from that place on
  };

  [[nodiscard]] std::optional<Place> place_to_record(const Leader& leader) const;
  void revise(GroupRecord& record, const Errand& errand) const;
  void announce_move(GroupRecord& record) const;

  Core& core_;
  Registry& registry_;
  const std::function<void(const GroupRecord&)> on_record_;
  bool consulting_ = false;
  bool probing_ = false;
  Instant consulted_at_ = core_.context.now() + 2 * core_.context.tuning.silence;
  Instant next_consultation_;
  RecordPace pace_;
  Instant next_record_;
};

}  // namespace tidemark::group
