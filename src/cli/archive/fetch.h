// Gets an archive's files from a node, and goes on to another when that one is lost or stale.
#pragma once

#include "archive/writer.h"
#include "cli/commands.h"
#include "cli/remote/members.h"

namespace tidemark::cli {

struct Fetched {
  archive::Delivery delivery;
  std::optional<Duration> lag;  // of the node, when it was asked, if it could know
  uint64_t current_at_ms = 0;   // when it was asked, by its clock, if it is the primary
};

// One thread at a time uses it, so each fetch that runs beside another takes a copy.
class Fetcher {
 public:
  // Its address may be several, with commas.
  explicit Fetcher(const Remote& remote);

  Fetched fetch(const archive::Writer& writer, const archive::Order& order);

 private:
  Fetched fetch_here(const archive::Writer& writer, const archive::Order& order);
  void move_on();

  Remote remote_;  // with the address to try first
  std::vector<std::string> given_;
  std::optional<Members> members_;
};

}  // namespace tidemark::cli
