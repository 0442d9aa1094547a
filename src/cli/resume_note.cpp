#include "cli/resume_note.h"

#include "io/environment.h"

namespace tidemark::cli {
namespace {

constexpr Bytes kMagic = "tidemark resume 1\n";

}  // namespace

std::optional<ResumeNote> ResumeNote::load(const Path& path) {
  Disk& disk = system_environment().disk;
  if (!disk.exists(path)) return {};
  const std::string content = read_file(disk, path);
  const size_t body_at = kMagic.size() + sizeof(uint32_t);
  if (!content.starts_with(kMagic) || content.size() < body_at ||
      load_fixed<uint32_t>(&content[kMagic.size()]) != crc32c(Bytes(content).substr(body_at))) {
    fail(Code::kInvalid, "{} is damaged or of an unknown format: run again without --resume", path.string());
  }
  ByteReader reader(Bytes(content).substr(body_at));
  return ResumeNote{.job = std::string(reader.sized()),
                    .version = reader.varint(),
                    .records = reader.varint(),
                    .checksum = reader.fixed<uint32_t>(),
                    .bytes = reader.varint(),
                    .next_key = std::string(reader.sized())};
}

void ResumeNote::save(const Path& path) const {
  std::string body;
  put_sized(body, job);
  put_varint(body, version);
  put_varint(body, records);
  put_fixed(body, checksum);
  put_varint(body, bytes);
  put_sized(body, next_key);

  std::string content(kMagic);
  put_fixed(content, crc32c(body));
  Disk& disk = system_environment().disk;
  disk.make_directory(path.parent_path());
  replace_file(disk, path, content + body);
}

}  // namespace tidemark::cli
