#include "cli/data/resume_note.h"

#include "base/hash.h"
#include "io/environment.h"

namespace tidemark::cli {
namespace {

constexpr Envelope kImportEnvelope{"TIDEIMPT"};
constexpr Envelope kExportEnvelope{"TIDEEXPT"};

std::optional<std::string> load_note(const Path& path, const Envelope& envelope) {
  Disk& disk = system_environment().disk;
  auto content = read_wrapped(disk, path, envelope);
  if (!content && disk.exists(path)) {
    fail(Code::kInvalid, "{} is damaged: run again without --resume", path.string());
  }
  return content;
}

void save_note(const Path& path, const Envelope& envelope, Bytes content) {
  Disk& disk = system_environment().disk;
  disk.make_directory(path.parent_path());
  replace_file(disk, path, envelope.wrap(content));
}

}  // namespace

void RecordPrefix::extend(Bytes key, std::optional<Bytes> value) {
  ++records;
  const uint32_t of_key = crc32c(key, static_cast<uint32_t>(checksum + key.size()));
  checksum = value ? crc32c(*value, of_key) : ~of_key;
}

std::optional<ImportNote> ImportNote::load(const Path& path) {
  const auto content = load_note(path, kImportEnvelope);
  if (!content) return {};
  ByteReader reader(*content);
  return ImportNote{.version = reader.varint(),
                    .committed = reader.fixed<RecordPrefix>(),
                    .sorted = reader.fixed<RecordPrefix>(),
                    .last_sorted_key = std::string(reader.sized()),
                    .open = reader.done() ? OpenCommits{} : reader.fixed<OpenCommits>()};
}

void ImportNote::save(const Path& path) const {
  std::string content;
  put_varint(content, version);
  put_fixed(content, committed);
  put_fixed(content, sorted);
  put_sized(content, last_sorted_key);
  put_fixed(content, open);
  save_note(path, kImportEnvelope, content);
}

std::optional<ExportNote> ExportNote::load(const Path& path) {
  const auto content = load_note(path, kExportEnvelope);
  if (!content) return {};
  ByteReader reader(*content);
  return ExportNote{.job = std::string(reader.sized()),
                    .version = reader.varint(),
                    .records = reader.varint(),
                    .bytes = reader.varint(),
                    .next_key = std::string(reader.sized()),
                    .holder = reader.done() ? 0 : reader.varint()};
}

void ExportNote::save(const Path& path) const {
  std::string content;
  put_sized(content, job);
  put_varint(content, version);
  put_varint(content, records);
  put_varint(content, bytes);
  put_sized(content, next_key);
  put_varint(content, holder);
  save_note(path, kExportEnvelope, content);
}

}  // namespace tidemark::cli
