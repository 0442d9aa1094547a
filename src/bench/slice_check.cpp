#include "bench/slice_check.h"

#include "bench/scan.h"

namespace tidemark::bench {

std::optional<std::string> find_slice_fault(const Endpoint& ship, const Endpoint& primary) {
  Client on_board = ship.connect();
  Client ashore = primary.connect();
  for (const std::string& prefix : ship.slice) {
    std::string end = prefix;
    ++end.back();
    const auto records_of = [&](Client& node) {
      return Scan(Scan::kLargeLimit, prefix, end).with_fingerprint().finish(node);
    };
    const Scan own = records_of(on_board);
    const Scan expected = records_of(ashore);
    if (own.versions().size() > 1 || own.versions() != expected.versions())
      fail(Code::kConflict, "{} cannot be compared with the primary, since another client is committing",
           ship.name);
    if (own.fingerprint() != expected.fingerprint())
      return fmt::format("{} has other records under {} than the primary", ship.name, prefix);
    on_board.send({"READ", end});
    if (!on_board.receive().text.starts_with("OUTSIDE"))
      return fmt::format("{} answers for {}, which is outside its slice", ship.name, end);
  }
  return std::nullopt;
}

}  // namespace tidemark::bench
