// Gets an archive's files from a node, and goes on to another when that one is lost.
#pragma once

#include "archive/writer.h"
#include "cli/commands.h"
#include "cli/remote/members.h"

namespace tidemark::cli {

// The node can never supply this archive.
struct WrongNode : Error {
  using Error::Error;
};

struct Fetched {
  archive::Delivery delivery;
  Duration lag{};  // of the node, when it was asked
};

// One thread at a time uses it, so each fetch that runs beside another takes a copy.
class Fetcher {
 public:
  // Its address may be several, with commas.
  explicit Fetcher(const Remote& remote);

  Fetched fetch(const archive::Writer& writer, const archive::Order& order);

 private:
  Fetched fetch_here(const archive::Writer& writer, const archive::Order& order);

  Remote remote_;  // with the address to try first
  std::vector<std::string> given_;
  std::optional<Members> members_;
};

}  // namespace tidemark::cli
