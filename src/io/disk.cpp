#include "io/disk.h"

namespace tidemark {

void erase_range(File& file, uint64_t offset, uint64_t size) {
  if (file.discard(offset, size)) return;
  std::string bytes(size, '\0');
  bytes.resize(file.read(offset, bytes));
  // What was never written may take no room so far.
  if (bytes.find_first_not_of('\0') != std::string::npos)
    file.write(offset, bytes.assign(bytes.size(), '\0'));
}

std::string read_file(Disk& disk, const Path& path) {
  const auto file = disk.open(path, Open::kRead);
  std::string content(file->size(), '\0');
  content.resize(file->read(0, content));
  return content;
}

void replace_file(Disk& disk, const Path& path, Bytes content) {
  const Path temporary = Path(path) += ".new";
  disk.remove(temporary);
  const auto file = disk.open(temporary, Open::kCreate);
  file->write(0, content);
  file->sync();
  disk.rename(temporary, path);
  disk.sync_directory(disk.canonical(path).parent_path());
}

std::optional<std::string> read_wrapped(Disk& disk, const Path& path, const Envelope& envelope) {
  if (!disk.exists(path)) return std::nullopt;
  const std::string file = read_file(disk, path);
  return std::optional<std::string>(envelope.unwrap(file, path.native()));
}

}  // namespace tidemark
