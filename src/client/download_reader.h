// Reads the backup or delta file whose download has begun on a connection.
#pragma once

#include <algorithm>

#include "client/client.h"

namespace tidemark {

class DownloadReader {
 public:
  explicit DownloadReader(Client& client) : client_(client) {}

  // Fills the span, except at the end of the file, and returns the bytes given.
  size_t operator()(std::span<char> into) {
    size_t given = 0;
    while (given < into.size() && (used_ < piece_.size() || !last_)) {
      if (used_ == piece_.size()) receive();
      const size_t size = piece_.copy(into.data() + given, into.size() - given, used_);
      given += size;
      used_ += size;
    }
    return given;
  }

 private:
  static constexpr unsigned kMostPiecesInFlight = 8;

  // Most files are one piece, and a request past the last is an error.
  void receive() {
    for (window_ = std::min(window_ + 1, kMostPiecesInFlight); in_flight_ < window_; ++in_flight_)
      client_.send({"NEXT"});
    const Reply reply = client_.receive();
    --in_flight_;
    reply.throw_if_error();
    piece_ = reply.at(0).text;
    used_ = 0;
    last_ = reply.at(2).integer != 0;
  }

  Client& client_;
  std::string piece_;
  size_t used_ = 0;
  unsigned window_ = 0;
  unsigned in_flight_ = 0;
  bool last_ = false;
};

}  // namespace tidemark
