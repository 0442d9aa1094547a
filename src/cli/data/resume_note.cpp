#include "cli/data/resume_note.h"

#include "io/environment.h"
#include "store/disk/sealed_file.h"

namespace tidemark::cli {
namespace {

constexpr Bytes kImportMagic = "TIDEIMP1";
constexpr Bytes kExportMagic = "TIDEEXP1";

std::optional<std::string> load_note(const Path& path, Bytes magic) {
  Disk& disk = system_environment().disk;
  auto content = read_sealed(disk, path, magic);
  if (!content && disk.exists(path)) {
    fail(Code::kInvalid, "{} is damaged or of an unknown format: run again without --resume", path.string());
  }
  return content;
}

void save_note(const Path& path, Bytes magic, Bytes content) {
  Disk& disk = system_environment().disk;
  disk.make_directory(path.parent_path());
  replace_file(disk, path, seal_content(magic, content));
}

}  // namespace

void RecordPrefix::extend(Bytes key, Bytes value) {
  ++records;
  checksum = crc32c(value, crc32c(key, static_cast<uint32_t>(checksum + key.size())));
}

std::optional<ImportNote> ImportNote::load(const Path& path) {
  const auto content = load_note(path, kImportMagic);
  if (!content) return {};
  ByteReader reader(*content);
  return ImportNote{.version = reader.varint(),
                    .committed = reader.fixed<RecordPrefix>(),
                    .sorted = reader.fixed<RecordPrefix>(),
                    .last_sorted_key = std::string(reader.sized())};
}

void ImportNote::save(const Path& path) const {
  std::string content;
  put_varint(content, version);
  put_fixed(content, committed);
  put_fixed(content, sorted);
  put_sized(content, last_sorted_key);
  save_note(path, kImportMagic, content);
}

std::optional<ExportNote> ExportNote::load(const Path& path) {
  const auto content = load_note(path, kExportMagic);
  if (!content) return {};
  ByteReader reader(*content);
  return ExportNote{.job = std::string(reader.sized()),
                    .version = reader.varint(),
                    .records = reader.varint(),
                    .bytes = reader.varint(),
                    .next_key = std::string(reader.sized())};
}

void ExportNote::save(const Path& path) const {
  std::string content;
  put_sized(content, job);
  put_varint(content, version);
  put_varint(content, records);
  put_varint(content, bytes);
  put_sized(content, next_key);
  save_note(path, kExportMagic, content);
}

}  // namespace tidemark::cli
