// The tables and the mix of commits that `freight` and `manifests` share: shipments, their scan events, a
// booking index and containers' telemetry. 60% of commits overwrite telemetry, 34% edit a shipment and append
// an event, 3% book a shipment and 3% purge one. Subclasses write the records.
#pragma once

#include <string>
#include <vector>

#include "workload/random.h"
#include "workload/shapes.h"

namespace tidemark::workload {

class Shipments : public Workload, private Shortcuts {
 public:
  bool load(Batch& batch) final;
  void step(Batch& batch) final;
  [[nodiscard]] uint64_t shift_commits() const final { return part_.bytes / 1'000'000 * kShiftCommitsPerMb; }
  [[nodiscard]] double full_rate() const final { return kFullRate; }
  Shortcuts* shortcuts() final { return this; }

 protected:
  static constexpr uint64_t kLongestScanDelayMs = 60'000;

  // Which scan of which shipment, and when it was made.
  struct Scan {
    uint64_t shipment;
    unsigned number;
    uint64_t at_ms;
  };

  Shipments(FreightPart part, uint64_t count);

  // Puts the events, the record and any telemetry that the load gives a shipment.
  virtual void put_history(Batch& batch, uint64_t id, SplitMix& noise) const = 0;
  virtual void put_shipment(Batch& batch, uint64_t id, uint64_t at_ms, SplitMix& noise) const = 0;
  virtual void put_event(Batch& batch, Scan scan, SplitMix& noise) const = 0;
  virtual void put_telemetry(Batch& batch, uint64_t index, uint64_t at_ms, SplitMix& noise) const = 0;
  [[nodiscard]] virtual std::string booking_key(uint64_t id) const = 0;

  [[nodiscard]] uint64_t seed() const { return part_.seed; }
  // How many shipments the load has.
  [[nodiscard]] uint64_t loaded() const { return loaded_; }
  // How many shipments are in transit, which are the newest, and how many containers there are.
  [[nodiscard]] uint64_t active() const { return loaded_ / 10; }
  [[nodiscard]] unsigned events(uint64_t id) const { return events_[id]; }
  [[nodiscard]] uint64_t now_ms() const;
  [[nodiscard]] uint64_t number(uint64_t id) const { return id * part_.parts + part_.number; }
  [[nodiscard]] std::string shipment_key(uint64_t id) const;
  [[nodiscard]] std::string event_key(uint64_t id, unsigned event) const;
  [[nodiscard]] std::string container(uint64_t index) const;

 private:
  enum class Kind : uint8_t { kTelemetry, kEdit, kBooking, kPurge };
  struct Choice {
    Kind kind;
    uint64_t id;  // of a container or a shipment
  };

  void load_sorted(const BulkSender& send) const final;
  void fold(uint64_t steps, const BulkSender& send) final;

  // Moves on by one step, whose records are yet to be made.
  Choice choose();
  [[nodiscard]] uint64_t booking_rank(uint64_t id) const;
  void put_booking(Batch& batch, uint64_t id) const;
  void purge(Batch& batch, uint64_t id) const;
  // `edits` are sorted, and each is a shipment's id above its step's distance from `first_step`.
  void send_edits(const BulkSender& send, const std::vector<uint64_t>& edits, uint64_t first_step) const;

  const FreightPart part_;
  const uint64_t loaded_;
  SplitMix random_;
  SplitMix load_noise_;
  std::vector<unsigned> events_;  // of every shipment ever booked
  uint64_t next_to_load_ = 0;
  uint64_t oldest_ = 0;
  uint64_t commits_ = 0;
};

}  // namespace tidemark::workload
