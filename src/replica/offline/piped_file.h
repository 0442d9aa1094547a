// What comes down a pipe, for readers that each begin at its start.
#pragma once

#include "transfer/body_file.h"

namespace tidemark {

class PipedFile {
 public:
  // With `copy`, an empty file, all that it reads goes there. Without, it goes to memory until
  // begin_last_pass(), so the passes before that must read only a little.
  PipedFile(ByteSource pipe, std::unique_ptr<File> copy) : pipe_(std::move(pipe)), copy_(std::move(copy)) {}

  // It outlives the result.
  ByteSource from_start();
  // Without a copy, only one more reader may come.
  void begin_last_pass() { last_pass_ = true; }
  [[nodiscard]] bool has_copy() const { return copy_ != nullptr; }
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

 private:
  size_t read(uint64_t offset, std::span<char> into);

  ByteSource pipe_;
  std::unique_ptr<File> copy_;
  std::string head_;
  uint64_t bytes_read_ = 0;
  bool last_pass_ = false;
};

}  // namespace tidemark
