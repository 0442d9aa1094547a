// A client of a crowd that reads one random key after another, and has each answer judged.
#pragma once

#include "bench/crowd.h"
#include "bench/reader.h"
#include "resp/writer.h"

namespace tidemark::bench {

class PointReads final : public Conversation {
 public:
  PointReads(const std::string& node, Ledger& ledger, std::span<const Ledger::Key> keys, uint64_t seed)
      : answers_(node, ledger), keys_(keys), random_{seed} {}

  Bytes next_request() override {
    key_ = keys_[random_.below(keys_.size())];
    request_.clear();
    resp::put_request(request_, {"READ", key_.bytes});
    return request_;
  }
  void hear(const resp::Reply& reply) override {
    const resp::Reply& value = reply.elements.at(2).elements.at(0);
    answers_.add_version(reply.elements[0].integer);
    answers_.add_value(key_.id,
                       value.type == resp::Reply::Type::kNil ? std::nullopt : std::optional(value.text));
  }

 private:
  AnswerLog answers_;
  std::span<const Ledger::Key> keys_;
  workload::SplitMix random_;
  Ledger::Key key_;
  std::string request_;
};

}  // namespace tidemark::bench
