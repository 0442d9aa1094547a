#include "cli/data/resume_note.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "io/environment.h"

namespace tidemark::cli {
namespace {

constexpr Envelope kImportEnvelope{"TIDEIMPT", 2, 1};
constexpr Envelope kAttemptEnvelope{"TIDEATPT"};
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

void put_prefix(std::string& out, const RecordPrefix& prefix) {
  put_fixed(out, prefix.records);
  put_fixed(out, prefix.checksum);
}

RecordPrefix take_prefix(ByteReader& reader) { return {reader.fixed<uint64_t>(), reader.fixed<uint64_t>()}; }

}  // namespace

void RecordPrefix::extend(Bytes key, RecordValue value, const Guard& guard) {
  ++records;
  const uint32_t of_key = crc32c(key, static_cast<uint32_t>(checksum + key.size()));
  checksum = value ? crc32c(*value, of_key) : ~of_key;
  const auto size_of = [](RecordValue bytes) -> uint64_t { return bytes ? bytes->size() + 2 : 1; };
  const RecordValue expected = guard.value.value_or(std::nullopt);
  const std::array<uint64_t, 4> shape{digest, key.size() << 32U | size_of(value),
                                      guard.value ? size_of(expected) : 0,
                                      guard.unwritten_since.value_or(UINT64_MAX)};
  const Digest hash = sha256({bytes_of(shape), key, value.value_or(""), expected.value_or("")});
  digest = ByteReader(bytes_of(hash)).fixed<uint64_t>();
}

bool RecordPrefix::matches(const RecordPrefix& noted) const {
  return records == noted.records && checksum == noted.checksum &&
         (noted.digest == 0 || digest == noted.digest);
}

std::optional<ImportNote> ImportNote::load(const Path& path) {
  const auto content = load_note(path, kImportEnvelope);
  if (!content) return {};
  ByteReader reader(*content);
  ImportNote note{.version = reader.varint(),
                  .committed = take_prefix(reader),
                  .sorted = take_prefix(reader),
                  .last_sorted_key = std::string(reader.sized()),
                  .open = reader.done() ? OpenCommits{} : reader.fixed<OpenCommits>(),
                  .finished = !reader.done() && reader.varint() != 0};
  if (reader.done()) return note;
  for (uint64_t* number : {&note.committed.digest, &note.sorted.digest, &note.began})
    *number = reader.varint();
  note.guarded = reader.fixed<RecordPrefix>();
  if (!reader.done()) note.input_end = reader.fixed<RecordPrefix>();
  return note;
}

void ImportNote::save(const Path& path) const {
  std::string content;
  put_varint(content, version);
  put_prefix(content, committed);
  put_prefix(content, sorted);
  put_sized(content, last_sorted_key);
  put_fixed(content, open);
  put_varint(content, static_cast<uint64_t>(finished));
  for (const uint64_t number : {committed.digest, sorted.digest, began}) put_varint(content, number);
  put_fixed(content, guarded);
  put_fixed(content, input_end);
  save_note(path, kImportEnvelope, content);
}

std::optional<AttemptNote> AttemptNote::load(const Path& path) {
  try {
    const auto content = load_note(path, kAttemptEnvelope);
    if (!content) return {};
    ByteReader reader(*content);
    return AttemptNote{.address = std::string(reader.sized()), .first_record = take_prefix(reader)};
  } catch (const Error&) {
    return {};
  }
}

void AttemptNote::save(const Path& path) const {
  std::string content;
  put_sized(content, address);
  put_prefix(content, first_record);
  save_note(path, kAttemptEnvelope, content);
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

std::filesystem::file_time_type saved_at(const Path& note) {
  std::error_code missing;
  return std::filesystem::last_write_time(note, missing);
}

std::vector<Path> notes_named(const Path& stem) {
  std::vector<std::pair<std::filesystem::file_time_type, Path>> notes;
  for (const std::string& name : system_environment().disk.list(stem.parent_path())) {
    if (name.starts_with(stem.filename().native()) && !name.contains('.'))
      notes.emplace_back(saved_at(stem.parent_path() / name), stem.parent_path() / name);
  }
  std::ranges::sort(notes, std::greater());
  const auto paths = std::views::values(notes);
  return {paths.begin(), paths.end()};
}

}  // namespace tidemark::cli
