#include "server/resp/resp_transaction.h"

namespace tidemark::server {

void Transaction::queue_write(Arguments request) {
  if (spoiled_) return;
  writes_ = true;
  refuse_mix();
  queued_.emplace_back(add_write(commit_, request));
  make_room(0);
}

void Transaction::queue_read(Arguments request) {
  if (spoiled_) return;
  reads_ = true;
  refuse_mix();
  check_read(request);
  make_room(OwnedArguments::memory_for(request));
  queued_.emplace_back(OwnedArguments(request));
}

void Transaction::queue_reply(std::string reply) {
  if (spoiled_) return;
  make_room(reply.size());
  queued_.emplace_back(std::move(reply));
}

void Transaction::make_room(size_t bytes) {
  queued_bytes_ += sizeof(Queued) + bytes;
  if (queued_bytes_ > kMaxRequestBytes) {
    fail(Code::kInvalid, "the transaction is larger than the limit of {} MiB; split it",
         kMaxRequestBytes / kMiB);
  }
  claim_.require(memory());
}

void Transaction::refuse_mix() const {
  if (reads_ && writes_) {
    fail(Code::kInvalid,
         "a transaction holds either reads or writes; pipeline them without MULTI, or use COMMIT with IF");
  }
}

void Transaction::spoil() {
  spoiled_ = true;
  queued_ = std::vector<Queued>();
  queued_bytes_ = 0;
  take_commit();
}

Commit Transaction::take_commit() {
  claim_.set(queued_bytes_);
  return std::exchange(commit_, {});
}

void Transaction::answer(const CommitResult& result, std::string& out) const {
  resp::put_array(out, queued_.size());
  Bytes erased = result.erased;
  for (const Queued& queued : queued_) {
    if (const auto* reply = std::get_if<WriteReply>(&queued)) {
      put_write_reply(out, *reply, result.version, erased);
    } else {
      out += std::get<std::string>(queued);
    }
  }
}

void Transaction::answer(Node& node, const Snapshot& view, Reader& reader, resp::Protocol protocol,
                         std::string& out) const {
  resp::put_array(out, queued_.size());
  for (const Queued& queued : queued_) {
    if (const auto* request = std::get_if<OwnedArguments>(&queued)) {
      const SnapshotPtr pinned = pinned_for(node, request->get());
      answer_read(pinned ? *pinned : view, request->get(), reader, protocol, out);
    } else {
      out += std::get<std::string>(queued);
    }
  }
}

}  // namespace tidemark::server
