#include "store/disk/sealed_file.h"

#include "base/hash.h"

namespace tidemark {

std::string seal_content(Bytes magic, Bytes content) {
  std::string file(magic);
  put_fixed(file, kStoreFormat);
  file.append(content);
  put_fixed(file, crc32c(file));
  return file;
}

std::optional<std::string> read_sealed(Disk& disk, const Path& path, Bytes magic) {
  if (!disk.exists(path)) return std::nullopt;
  const std::string file = read_file(disk, path);
  if (file.size() < magic.size() + 2 * sizeof(uint32_t) || !file.starts_with(magic)) return std::nullopt;
  const Bytes covered = Bytes(file).substr(0, file.size() - sizeof(uint32_t));
  if (crc32c(covered) != load_fixed<uint32_t>(file.data() + covered.size())) return std::nullopt;
  ByteReader reader(covered.substr(magic.size()));
  if (const auto format = reader.fixed<uint32_t>(); format != kStoreFormat) {
    fail(Code::kInvalid, "{} has format {}, and this program reads format {}; use a newer release",
         path.string(), format, kStoreFormat);
  }
  return std::string(reader.rest());
}

}  // namespace tidemark
