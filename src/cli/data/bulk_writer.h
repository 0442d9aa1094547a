// Turns a stream of records into pipelined commits on one connection, so that they take effect in order.
#pragma once

#include <deque>

#include "cli/data/resume_note.h"
#include "client/client.h"

namespace tidemark::cli {

class BulkWriter {
 public:
  // `done` follows the acknowledgements, and stops at the first commit that fails.
  BulkWriter(Client& client, ImportNote& done) : client_(client), done_(done) {}

  // Without a value, deletes the key. Returns whether it is time to send().
  bool put(Bytes key, std::optional<Bytes> value);
  // Commits the records so far. `done` becomes `reached` once the primary has them.
  void send(const ImportNote& reached);
  // As send(), and waits for that.
  void finish(const ImportNote& reached);

 private:
  struct Sent {
    ImportNote reached;
    size_t bytes;
  };

  void take_reply();

  Client& client_;
  ImportNote& done_;
  std::string operations_;
  size_t word_count_ = 0;
  std::deque<Sent> sent_;
  size_t bytes_in_flight_ = 0;
};

}  // namespace tidemark::cli
