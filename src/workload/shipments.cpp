#include "workload/shipments.h"

#include <fmt/compile.h>

#include <algorithm>
#include <bit>
#include <future>

namespace tidemark::workload {
namespace {

constexpr std::array kOwners{"TWFU", "TWRU", "MSKU", "CMAU", "HLXU", "TGHU", "OOLU", "EGHU"};
constexpr uint64_t kShipmentsPerLoadCommit = 100;
constexpr uint64_t kContainersPerCommit = 2'000;
constexpr uint64_t kEditsPerCommit = 2'000;
constexpr unsigned kEventsKept = 32;

}  // namespace

Shipments::Shipments(FreightPart part, uint64_t count)
    : part_(part), loaded_(count), random_{part.seed}, load_noise_{~part.seed} {
  // Growing would hold both copies for a moment. This is room for three shifts' bookings.
  events_.reserve(count + count / 6);
  events_.resize(count);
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

Shipments::Choice Shipments::choose() {
  ++commits_;
  const uint64_t percent = random_.below(100);
  const uint64_t next = events_.size();
  if (percent < 60) return {Kind::kTelemetry, random_.skewed(active())};
  if (percent < 94) {
    const uint64_t id = next - 1 - (next - 1 - random_.skewed(active())) % active();
    ++events_[id];
    return {Kind::kEdit, id};
  }
  if (percent >= 97 && oldest_ + 2 * active() < next) return {Kind::kPurge, oldest_++};
  events_.push_back(1);
  return {Kind::kBooking, next};
}

void Shipments::step(Batch& batch) {
  batch.clear();
  const auto [kind, id] = choose();
  if (kind == Kind::kTelemetry) return put_telemetry(batch, id, now_ms(), random_);
  if (kind == Kind::kPurge) return purge(batch, id);
  if (kind == Kind::kBooking) put_booking(batch, id);
  put_event(batch, {id, events_[id] - 1, now_ms() - random_.below(kLongestScanDelayMs)}, random_);
  put_shipment(batch, id, now_ms(), random_);
}

void Shipments::load_sorted(const BulkSender& send) const {
  send_ranked(
      send, loaded_, [&](uint64_t id) { return booking_rank(id); },
      [&](Batch& batch, uint64_t id) { put_booking(batch, id); });
  send_each(send, loaded_, kShipmentsPerLoadCommit, [&](Batch& batch, uint64_t id) {
    SplitMix noise = noise_of(seed(), 0, id);
    put_history(batch, id, noise);
  });
}

void Shipments::fold(uint64_t steps, const BulkSender& send) {
  const uint64_t first_step = commits_;
  const uint64_t first_purged = oldest_;
  const uint64_t first_booked = events_.size();
  std::vector<uint32_t> reported(active());  // each container's last step of these, or 0
  std::vector<uint64_t> edits;
  if (send) edits.reserve(steps / 5 * 2);
  for (uint64_t step = 1; step <= steps; ++step) {
    const auto [kind, id] = choose();
    if (kind == Kind::kTelemetry) {
      reported[id] = static_cast<uint32_t>(step);
    } else if (kind != Kind::kPurge && send) {
      edits.push_back(id << 32 | step);
    }
  }
  if (!send) return;
  auto sorted = std::async(std::launch::async, [&] {
    std::erase_if(edits, [&](uint64_t edit) { return edit >> 32 < oldest_; });
    std::ranges::sort(edits);
  });

  const uint64_t purged = oldest_ - first_purged;
  send_each(send, std::min<uint64_t>(purged, 1), 1, [&](Batch& batch, uint64_t) {
    batch.erase_range(event_key(first_purged, 0), event_key(oldest_, 0));
    batch.erase_range(shipment_key(first_purged), shipment_key(oldest_));
  });
  const auto id_of = [&](uint64_t item) {
    return item < purged ? first_purged + item : first_booked + item - purged;
  };
  send_ranked(
      send, purged + events_.size() - first_booked, [&](uint64_t item) { return booking_rank(id_of(item)); },
      [&](Batch& batch, uint64_t item) {
        const uint64_t id = id_of(item);
        id < oldest_ ? batch.erase(booking_key(id)) : put_booking(batch, id);
      });
  send_each(send, active(), kContainersPerCommit, [&](Batch& batch, uint64_t index) {
    if (reported[index] == 0) return;
    SplitMix noise = noise_of(seed(), first_step + reported[index], index);
    put_telemetry(batch, index, time_of_step(first_step + reported[index]), noise);
  });
  sorted.get();
  send_edits(send, edits, first_step);
}

void Shipments::send_edits(const BulkSender& send, const std::vector<uint64_t>& edits,
                           uint64_t first_step) const {
  send_each(send, edits.size(), kEditsPerCommit, [&](Batch& batch, uint64_t index) {
    const uint64_t id = edits[index] >> 32;
    unsigned later = 0;
    while (later < kEventsKept && index + later + 1 < edits.size() && edits[index + later + 1] >> 32 == id)
      ++later;
    if (later == kEventsKept) return;
    const uint64_t step = first_step + static_cast<uint32_t>(edits[index]);
    SplitMix noise = noise_of(seed(), step, id);
    put_event(batch, {id, events_[id] - 1 - later, time_of_step(step) - noise.below(kLongestScanDelayMs)},
              noise);
    if (later == 0) put_shipment(batch, id, time_of_step(step), noise);
  });
}

uint64_t Shipments::now_ms() const {
  return time_of_step(part_.commits != nullptr ? *part_.commits : commits_);
}

// The eight bytes after the table's prefix.
uint64_t Shipments::booking_rank(uint64_t id) const {
  return std::byteswap(load_fixed<uint64_t>(booking_key(id).data() + 2));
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

void Shipments::purge(Batch& batch, uint64_t id) const {
  batch.erase(booking_key(id));
  for (unsigned event = 0; event < std::min(events_[id], kEventsKept); ++event) {
    batch.erase(event_key(id, event));
  }
  batch.erase(shipment_key(id));
}

}  // namespace tidemark::workload
