// What a client queues between MULTI and EXEC: writes that become one commit, or reads of one version.
#pragma once

#include <variant>

#include "server/resp/resp_reads.h"
#include "server/resp/resp_writes.h"

namespace tidemark::server {

class Transaction {
 public:
  explicit Transaction(Budget& budget) : claim_(budget) {}

  // If one of these throws, call spoil().
  void queue_write(Arguments request);
  void queue_read(Arguments request);
  // For a request whose reply is known already, such as PING.
  void queue_reply(std::string reply);
  // Drops what is queued and what comes later, so that EXEC does nothing.
  void spoil();

  [[nodiscard]] bool spoiled() const { return spoiled_; }
  [[nodiscard]] bool writes() const { return writes_; }
  [[nodiscard]] bool large() const { return memory() > kAllowanceBytes; }

  // The part of what it holds that its own claim leaves out.
  [[nodiscard]] size_t uncounted_bytes() const { return std::min(memory(), kAllowanceBytes); }

  Commit take_commit();
  // Both append EXEC's reply.
  void answer(const CommitResult& result, std::string& out) const;
  void answer(Node& node, const Snapshot& view, Reader& reader, resp::Protocol protocol,
              std::string& out) const;

 private:
  using Queued = std::variant<WriteReply, OwnedArguments, std::string>;

  // For one more step, and what it owns.
  void make_room(size_t bytes);
  void refuse_mix() const;
  [[nodiscard]] size_t memory() const { return queued_bytes_ + commit_.encoded().size(); }

  Claim claim_;
  Commit commit_;
  std::vector<Queued> queued_;
  size_t queued_bytes_ = 0;
  bool writes_ = false;
  bool reads_ = false;
  bool spoiled_ = false;
};

}  // namespace tidemark::server
