#include "server/resp_transaction.h"

namespace tidemark::server {

void Transaction::queue_write(Arguments request) {
  if (spoiled_) return;
  writes_ = true;
  refuse_mix();
  queue(add_write(commit_, request), 0);
}

void Transaction::queue_read(Arguments request) {
  if (spoiled_) return;
  reads_ = true;
  refuse_mix();
  OwnedArguments owned(request);
  const size_t bytes = owned.memory();
  queue(std::move(owned), bytes);
}

void Transaction::queue_reply(std::string reply) {
  if (spoiled_) return;
  const size_t bytes = reply.size();
  queue(std::move(reply), bytes);
}

void Transaction::queue(Step step, size_t bytes) {
  step_bytes_ += sizeof step + bytes;
  if (step_bytes_ > kMaxRequestBytes) {
    fail(Code::kInvalid, "the transaction is larger than the limit of {} MiB; split it",
         kMaxRequestBytes / kMiB);
  }
  claim_.require(memory());
  steps_.push_back(std::move(step));
}

void Transaction::refuse_mix() const {
  if (reads_ && writes_) {
    fail(Code::kInvalid,
         "a transaction holds either reads or writes; pipeline them without MULTI, or use COMMIT with IF");
  }
}

void Transaction::spoil() {
  spoiled_ = true;
  steps_ = std::vector<Step>();
  step_bytes_ = 0;
  take_commit();
}

Commit Transaction::take_commit() {
  claim_.set(step_bytes_);
  return std::exchange(commit_, {});
}

void Transaction::answer(const CommitResult& result, std::string& out) const {
  resp::put_array(out, steps_.size());
  Bytes erased = result.erased;
  for (const Step& step : steps_) {
    if (const auto* reply = std::get_if<WriteReply>(&step)) {
      put_write_reply(out, *reply, result.version, erased);
    } else {
      out += std::get<std::string>(step);
    }
  }
}

void Transaction::answer(Node& node, const Snapshot& view, Reader& reader, resp::Protocol protocol,
                         std::string& out) const {
  resp::put_array(out, steps_.size());
  for (const Step& step : steps_) {
    if (const auto* request = std::get_if<OwnedArguments>(&step)) {
      const SnapshotPtr pinned = pinned_for(node, request->get());
      answer_read(pinned ? *pinned : view, request->get(), reader, protocol, out);
    } else {
      out += std::get<std::string>(step);
    }
  }
}

}  // namespace tidemark::server
