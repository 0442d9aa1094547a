#pragma once

#include <future>

#include "archive/writer.h"

namespace tidemark::cli {

// Rereads the files on which new points are built, in the background, so that one that has rotted does not
// cost all later points too.
class Scrubber {
 public:
  Scrubber(archive::Writer& writer, Path directory, Duration least_rest)
      : writer_(writer), directory_(std::move(directory)), least_rest_(least_rest) {}
  Scrubber(const Scrubber&) = delete;
  ~Scrubber() { stopping_ = true; }

  // Call it often, on the writer's thread.
  void tend(Instant now);

 private:
  using Problems = std::map<archive::PointId, std::string>;

  archive::Writer& writer_;
  const Path directory_;
  const Duration least_rest_;
  Instant due_;  // or when the running pass began
  std::atomic<bool> stopping_ = false;
  std::future<Problems> pass_;
};

}  // namespace tidemark::cli
