// The files that a user names on the command line. They may be pipes, and "-" is standard input or output.
#pragma once

#include <atomic>
#include <cstdio>
#include <memory>
#include <optional>

#include "io/disk.h"
#include "text/encodings.h"

namespace tidemark::cli {

struct CloseStream {
  void operator()(std::FILE* stream) const;
};

// Call it before anything is opened. Only these may be named as an output, as in /dev/fd/3.
void note_inherited_descriptors();

class InputFile {
 public:
  explicit InputFile(const Path& path);

  // The next megabyte, valid until the next call. It is shorter only at the end, and then empty.
  Bytes next_block();
  // The part read so far, if the size is known. These three may be called from any thread.
  [[nodiscard]] std::optional<double> fraction() const;
  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }
  [[nodiscard]] const std::string& name() const { return name_; }

 private:
  std::string name_;
  std::unique_ptr<std::FILE, CloseStream> stream_;
  std::string block_;
  uint64_t size_ = 0;
  std::atomic<uint64_t> bytes_read_ = 0;
};

// A regular file grows as PATH.partial, readable by its owner alone, and takes its name only once it is whole
// and durable. So a failure never leaves half a file, nor harms an older one. It never replaces a secret key.
class OutputFile {
 public:
  // With `resume_at`, keeps that much of an earlier partial file.
  explicit OutputFile(const Path& path, std::optional<uint64_t> resume_at = {});
  OutputFile(const OutputFile&) = delete;
  ~OutputFile();

  void write(Bytes bytes);
  // Makes the partial file durable, and keeps it from now on if the command fails.
  void keep();
  void finish();

  static bool is_regular(const Path& path);
  [[nodiscard]] bool is_regular() const { return !partial_.empty(); }
  [[nodiscard]] uint64_t size() const { return size_; }

 private:
  void flush();

  Path path_;
  Path partial_;
  std::unique_ptr<std::FILE, CloseStream> stream_;
  uint64_t size_;
  bool kept_;
};

// All of a file that should be small, such as a token or a ticket.
std::string read_small_file(const Path& path);
// As above, without what an editor adds: a byte-order mark and line ends. Empty if `path` is.
std::string read_password(const Path& path);
void write_whole_file(const Path& path, Bytes content);

// `given`, or else the default from the environment.
Path state_directory_or_default(const Path& given);
Path temp_directory_or_default(const Path& given);

}  // namespace tidemark::cli
