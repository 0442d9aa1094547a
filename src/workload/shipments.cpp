#include "workload/shipments.h"

#include <fmt/compile.h>

#include <algorithm>

namespace tidemark::workload {
namespace {

constexpr std::array kOwners{"TWFU", "TWRU", "MSKU", "CMAU", "HLXU", "TGHU", "OOLU", "EGHU"};
constexpr uint64_t kShipmentsPerLoadCommit = 100;
constexpr unsigned kEventsKept = 32;

}  // namespace

Shipments::Shipments(FreightPart part, uint64_t count)
    : part_(part), loaded_(count), random_{part.seed}, load_noise_{~part.seed}, events_(count) {
  for (uint64_t id = 0; id < count; ++id) {
    events_[id] = 1 + static_cast<unsigned>(random_.below(id + active() < count ? 10 : 4));
  }
}

bool Shipments::load(Batch& batch) {
  batch.clear();
  const uint64_t end = std::min(next_to_load_ + kShipmentsPerLoadCommit, loaded_);
  for (; next_to_load_ < end; ++next_to_load_) {
    put_booking(batch, next_to_load_);
    put_history(batch, next_to_load_, load_noise_);
  }
  return batch.size() > 0;
}

void Shipments::step(Batch& batch) {
  batch.clear();
  ++commits_;
  const uint64_t kind = random_.below(100);
  const uint64_t next = events_.size();
  if (kind < 60) {
    put_telemetry(batch, random_.skewed(active()), now_ms(), random_);
  } else if (kind < 94) {
    advance(batch, next - 1 - (next - 1 - random_.skewed(active())) % active());
  } else if (kind < 97 || oldest_ + 2 * active() >= next) {
    events_.push_back(0);
    put_booking(batch, next);
    advance(batch, next);
  } else {
    purge(batch, oldest_++);
  }
}

uint64_t Shipments::now_ms() const {
  return kStartMs + (part_.commits != nullptr ? *part_.commits : commits_) / 15;
}

std::string Shipments::shipment_key(uint64_t id) const {
  return fmt::format(FMT_COMPILE("s/{:012}"), number(id));
}

std::string Shipments::event_key(uint64_t id, unsigned event) const {
  return fmt::format(FMT_COMPILE("e/{:012}/{:02}"), number(id), event % kEventsKept);
}

std::string Shipments::container(uint64_t index) const {
  return fmt::format(FMT_COMPILE("{}{:07}"), kOwners[index % 8], number(index / 8));
}

void Shipments::put_booking(Batch& batch, uint64_t id) const {
  batch.put(booking_key(id), fmt::format(FMT_COMPILE("{:012}"), number(id)));
}

void Shipments::advance(Batch& batch, uint64_t id) {
  put_event(batch, {id, events_[id]++, now_ms() - random_.below(60'000)}, random_);
  put_shipment(batch, id, now_ms(), random_);
}

void Shipments::purge(Batch& batch, uint64_t id) const {
  batch.erase(booking_key(id));
  for (unsigned event = 0; event < std::min(events_[id], kEventsKept); ++event) {
    batch.erase(event_key(id, event));
  }
  batch.erase(shipment_key(id));
}

}  // namespace tidemark::workload
