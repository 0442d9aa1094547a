#include "server/epochs.h"

#include <charconv>

#include "replica/stored_history.h"

namespace tidemark::server {

uint64_t epoch_at(const Label& label, Version version) {
  thread_local std::shared_ptr<const std::string> history;
  thread_local LineagePtr lineage;
  if (version == 0 || version > label.version || label.history->empty()) return 0;
  if (history != label.history) {
    lineage = lineage_in(label);
    history = label.history;
  }
  return lineage->point_at(version).epoch;
}

void require_reached(const Label& label, Point least) {
  const uint64_t epoch = epoch_at(label, least.version);
  if (least.none() || (epoch != 0 && (least.epoch == 0 || least.epoch == epoch))) return;
  const LineagePtr lineage = lineage_in(label);
  if (least.version > label.version && (least.epoch == 0 || !lineage || !lineage->abandons(least)))
    fail(Code::kTimeout, "version {} has not arrived: this read is at {}", least.version, label.version);
  fail(Code::kAbandoned, "this history lacks version {}{}; read again, and repeat any commit that is missing",
       least.version, least.epoch == 0 ? "" : " of epoch " + epoch_text(least.epoch));
}

SnapshotPtr view_if_any(Replica& replica) try { return replica.view(); } catch (const Error&) {
  return nullptr;
}

std::string epoch_text(uint64_t epoch) { return fmt::format("{:016x}", epoch); }

uint64_t require_epoch(Bytes text) {
  uint64_t epoch = 0;
  std::from_chars(text.begin(), text.end(), epoch, 16);
  if (epoch == 0 || epoch_text(epoch) != text)
    fail(Code::kInvalid, "the epoch must be the 16 hexadecimal digits that came with the version");
  return epoch;
}

}  // namespace tidemark::server
