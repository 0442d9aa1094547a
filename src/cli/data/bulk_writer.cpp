#include "cli/data/bulk_writer.h"

namespace tidemark::cli {
namespace {

constexpr size_t kCommitBytes = size_t{256} << 10;
constexpr size_t kBytesInFlight = size_t{32} << 20;

}  // namespace

bool BulkWriter::put(Bytes key, std::optional<Bytes> value) {
  operations_.append(value ? "$3\r\nPUT\r\n" : "$3\r\nDEL\r\n");
  resp::put_bulk(operations_, key);
  if (value) resp::put_bulk(operations_, *value);
  word_count_ += value ? 3 : 2;
  return operations_.size() >= kCommitBytes;
}

void BulkWriter::send(const ImportNote& reached) {
  if (word_count_ == 0) return;
  std::string head;
  resp::put_array(head, 1 + std::exchange(word_count_, 0));
  resp::put_bulk(head, "COMMIT");
  client_.send_encoded(head);
  client_.send_encoded(operations_);
  sent_.push_back({reached, operations_.size()});
  bytes_in_flight_ += operations_.size();
  operations_.clear();
  while (bytes_in_flight_ > kBytesInFlight || (!sent_.empty() && client_.wait_for_reply({}))) take_reply();
}

void BulkWriter::finish(const ImportNote& reached) {
  send(reached);
  while (!sent_.empty()) take_reply();
  const Version version = done_.version;
  done_ = reached;
  done_.version = version;
}

void BulkWriter::take_reply() {
  const Version version = client_.receive_in_place().integer;
  done_ = std::move(sent_.front().reached);
  done_.version = version;
  bytes_in_flight_ -= sent_.front().bytes;
  sent_.pop_front();
}

}  // namespace tidemark::cli
