#include "store/disk/manifest.h"

#include "store/disk/page_codec.h"

namespace tidemark {
namespace {

constexpr Envelope kManifestEnvelope{.magic = "TIDEHEAD", .format = 3, .oldest = 1};
constexpr std::array kCopies{"header.0", "header.1"};

std::string encode(const Manifest& manifest) {
  std::string out;
  put_fixed(out, kTreeFormat);
  put_fixed(out, manifest.sequence);
  put_fixed(out, manifest.geometry.page_size);
  put_fixed(out, manifest.log_salt);
  write_label(out, manifest.label);
  put_fixed(out, manifest.root);
  put_fixed(out, manifest.log_start);
  put_fixed(out, manifest.commit_ids);
  put_fixed(out, static_cast<uint8_t>(manifest.leaked));
  manifest.used.write(out);
  write_dictionaries(out, manifest.dictionaries);
  put_sized(out, manifest.erases);
  return kManifestEnvelope.wrap(out);
}

Manifest decode(const Envelope::Opened& header) {
  ByteReader reader(header.content);
  if (const auto format = reader.fixed<uint32_t>(); format != kTreeFormat) {
    fail(Code::kInvalid, "the data has tree format {}, and this program reads format {}; use a newer release",
         format, kTreeFormat);
  }
  Manifest manifest;
  manifest.outdated = header.format != kManifestEnvelope.format;
  manifest.sequence = reader.fixed<uint64_t>();
  manifest.geometry.page_size = reader.fixed<uint32_t>();
  manifest.log_salt = reader.fixed<uint32_t>();
  manifest.label = read_label(reader);
  manifest.root = reader.fixed<Ref>();
  manifest.log_start = reader.fixed<LogOffset>();
  manifest.commit_ids = {reader.fixed<LogOffset>(), reader.fixed<LogOffset>(),
                         header.format == 1 ? manifest.label.version : reader.fixed<Version>()};
  manifest.leaked = reader.fixed<uint8_t>() != 0;
  if (!manifest.geometry.valid() || (manifest.root.where & Ref::kInMemory) != 0) {
    fail(Code::kCorrupt, "the header holds impossible values");
  }
  manifest.used = header.format == 1 ? SegmentUse::of_bare_pages(SegmentSet::read(reader), manifest.geometry)
                                     : SegmentUse::read(reader, manifest.geometry);
  if (header.format != 1) manifest.dictionaries = read_dictionaries(reader);
  if (header.format >= 3) manifest.erases = reader.sized();
  return manifest;
}

struct Copies {
  Manifest newest;
  size_t agreeing = 0;  // that have it, and are past format 1
  std::string damaged;  // the name of one
};

Copies read_copies(Disk& disk, const Path& directory) {
  std::string damaged;
  std::optional<Manifest> newest;
  size_t agreeing = 0;
  std::optional<Error> unreadable;
  for (const char* name : kCopies) {
    std::string file;
    try {
      if (disk.exists(directory / name)) file = read_file(disk, directory / name);
    } catch (const Error& error) {
      // A bad sector more often fails a read than gives wrong bytes.
      if (error.code() != Code::kIo) throw;
      unreadable = error;
    }
    const auto header = kManifestEnvelope.open(file, (directory / name).native());
    if (!header) {
      damaged = name;
      continue;
    }
    Manifest copy = decode(*header);
    // An older release must refuse the header, or it would take the log's newer records for damage.
    const size_t current = header->format != 1 ? 1 : 0;
    if (newest && copy.sequence == newest->sequence) agreeing += current;
    if (newest && copy.sequence <= newest->sequence) continue;
    newest = std::move(copy);
    agreeing = current;
  }
  if (!newest && unreadable) throw Error(*unreadable);
  if (!newest) {
    fail(Code::kCorrupt,
         "both headers in {} are damaged; restore it from a backup, or empty it if it is a follower's",
         directory.string());
  }
  return {std::move(*newest), agreeing, std::move(damaged)};
}

}  // namespace

void write_label(std::string& out, const Label& label) {
  put_fixed(out, label.version);
  put_fixed(out, label.commit_time_ms);
  put_fixed(out, label.restore_id);
  put_sized(out, *label.history);
}

Label read_label(ByteReader& reader) {
  Label label;
  label.version = reader.fixed<Version>();
  label.commit_time_ms = reader.fixed<uint64_t>();
  label.restore_id = reader.fixed<uint64_t>();
  label.history = std::make_shared<const std::string>(reader.sized());
  return label;
}

bool has_manifest(Disk& disk, const Path& directory) {
  return std::ranges::any_of(kCopies, [&](const char* name) { return disk.exists(directory / name); });
}

Manifest read_manifest(Disk& disk, const Path& directory) { return read_copies(disk, directory).newest; }

std::string damaged_manifest_copy(Disk& disk, const Path& directory) {
  return read_copies(disk, directory).damaged;
}

Manifest recover_manifest(Disk& disk, Health& health, const Path& directory) {
  Copies found = read_copies(disk, directory);
  // The last process may have died between a rename and this sync.
  disk.sync_directory(directory);
  try {
    if (found.agreeing != kCopies.size()) write_manifest(disk, health, directory, found.newest);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    health.forget_full(Health::Writer::kPages);
  }
  return std::move(found.newest);
}

void copy_manifest(Disk& disk, const Path& directory, const Path& copy) {
  replace_file(disk, copy, encode(read_manifest(disk, directory)));
}

bool mend_manifest(Disk& disk, const Path& directory, const Path& copy) try {
  read_manifest(disk, directory);
  return false;
} catch (const Error& error) {
  // An error of the device may pass, and the header behind it may be newer.
  const auto content =
      error.code() == Code::kCorrupt ? read_wrapped(disk, copy, kManifestEnvelope) : std::nullopt;
  // As it is, since it may have an earlier format.
  if (content) replace_file(disk, directory / kCopies[0], read_file(disk, copy));
  return content.has_value();
}

void write_manifest(Disk& disk, Health& health, const Path& directory, const Manifest& manifest) {
  const std::string content = encode(manifest);
  const auto temporary = [&](const char* name) { return (directory / name) += ".new"; };
  for (const char* name : kCopies) {
    std::unique_ptr<File> file;
    health.attempt(Health::Writer::kPages, [&] {
      disk.remove(temporary(name));
      file = disk.open(temporary(name), Open::kCreate);
      file->write(0, content);
    });
    health.insist([&] { file->sync(); });
  }
  health.insist([&] {
    for (const char* name : kCopies) disk.rename(temporary(name), directory / name);
    disk.sync_directory(directory);
  });
}

}  // namespace tidemark
