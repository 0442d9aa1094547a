#include "store/disk/log.h"

#include <algorithm>
#include <charconv>

#include "base/hash.h"
#include "page/geometry.h"

namespace tidemark {
namespace {

constexpr size_t kAlignment = 8;
constexpr size_t kMaxPayloadBytes = size_t{1} << 30;
// A sync that overwrites is twice as fast as one that grows the file, so old files are reused, and a new one
// is grown ahead with zeros.
constexpr uint64_t kGrowthBytes = uint64_t{64} << 10;
// A write that ended inside a block which the kernel no longer caches would have to read that block first.
constexpr size_t kBlockBytes = 4096;
// A thousand keys or more, whose reads keep a disk busy. The pages that a run replaces stay until it ends.
constexpr size_t kRunBytes = size_t{256} << 10;

size_t aligned(size_t bytes, size_t unit = kAlignment) { return (bytes + unit - 1) / unit * unit; }

struct Salvaged {
  std::string content;            // with zeros for the blocks that cannot be read
  uint64_t unreadable_until = 0;  // where the last of those ends
};

Salvaged salvage(File& file) {
  Salvaged found{std::string(file.size(), '\0')};
  const auto try_read = [&](size_t offset, size_t size) {
    const std::span part = std::span(found.content).subspan(offset, size);
    try {
      file.read(offset, part);
      return true;
    } catch (const Error&) {
      std::ranges::fill(part, '\0');
      return false;
    }
  };
  const size_t size = found.content.size();
  if (try_read(0, size)) return found;
  for (size_t offset = 0; offset < size; offset += kBlockBytes) {
    const size_t block = std::min(kBlockBytes, size - offset);
    if (!try_read(offset, block)) found.unreadable_until = offset + block;
  }
  return found;
}

}  // namespace

Log::Log(Disk& disk, Health& health, Path stem, uint32_t salt, uint64_t segment_bytes)
    : disk_(disk), health_(health), stem_(std::move(stem)), salt_(salt), segment_bytes_(segment_bytes) {
  for (const std::string& name : disk_.list(stem_.parent_path())) {
    LogOffset start = 0;
    std::from_chars(name.data() + (name.rfind('.') + 1), name.data() + name.size(), start, 16);
    if (segment_path(stem_, start).filename() == name) segments_.push_back(start);
  }
}

Path Log::segment_path(const Path& stem, LogOffset start) {
  return Path(stem) += fmt::format(".{:016x}", start);
}

size_t Log::RecordHeader::size() const { return aligned(sizeof(RecordHeader) + payload_bytes); }

uint32_t Log::checksum(const RecordHeader& header, LogOffset offset) const {
  return crc32c(bytes_of(header).substr(sizeof header.checksum), crc32c(bytes_of(offset), salt_));
}

std::optional<Log::RecordHeader> Log::header_at(Bytes rest, LogOffset offset) const {
  if (rest.size() < sizeof(RecordHeader)) return std::nullopt;
  const auto header = load_fixed<RecordHeader>(rest.data());
  if (header.tree_format == 0 || header.synced > offset || header.checksum != checksum(header, offset))
    return std::nullopt;
  return header;
}

void Log::replay(LogOffset start, std::optional<LogOffset> stop, const Visit& visit) {
  end_ = synced_ = start;
  if (start == stop) return;
  auto segment = std::ranges::upper_bound(segments_, start);
  if (segment == segments_.begin()) fail(Code::kCorrupt, "a file of {}.* is missing", stem_.string());
  for (--segment; end_ != stop; ++segment) {
    const Path path = segment_path(stem_, *segment);
    const Salvaged file = salvage(*disk_.open(path, Open::kRead));
    const Bytes content = file.content;
    const auto rest = [&] { return content.substr(std::min<uint64_t>(end_ - *segment, content.size())); };
    replay_segment(rest(), stop.value_or(UINT64_MAX), visit);
    const bool last = segment + 1 == segments_.end();
    if (last && !stop) {
      if (*segment + file.unreadable_until > end_) {
        fail(Code::kCorrupt, "{} cannot be read up to byte {}; check the disk", path.string(),
             file.unreadable_until);
      }
      require_torn_tail(rest());
      return;
    }
    if (end_ != stop && (last || segment[1] != end_)) {
      fail(Code::kCorrupt, "{} is damaged at byte {}, or the file after it is missing", path.string(),
           end_ - *segment);
    }
  }
}

Log::Run Log::next_run(Bytes rest, LogOffset stop) const {
  Run run;
  for (LogOffset offset = end_; offset < std::min(stop, end_ + kRunBytes);) {
    const auto header = header_at(rest, offset);
    if (!header) break;
    const Bytes payload = rest.substr(sizeof(RecordHeader), header->payload_bytes);
    if (header->size() > rest.size() || crc32c(payload) != header->payload_checksum) break;
    if (header->tree_format != kTreeFormat) {
      if (offset != end_) break;  // the records before it come first
      fail(Code::kInvalid,
           "the log needs tree format {}, and this program has {}; use the release that wrote it",
           header->tree_format, kTreeFormat);
    }
    run.headers.push_back(*header);
    run.payloads.push_back(payload);
    offset += header->size();
    rest.remove_prefix(header->size());
  }
  return run;
}

void Log::replay_segment(Bytes rest, LogOffset stop, const Visit& visit) {
  for (Run run; !(run = next_run(rest, stop)).headers.empty();) {
    for (size_t next = 0; next < run.headers.size();) {
      const size_t taken = visit(std::span(run.payloads).subspan(next));
      for (const RecordHeader& header : std::span(run.headers).subspan(next, taken)) {
        synced_ = std::max<LogOffset>(synced_, header.synced);
        end_ += header.size();
        rest.remove_prefix(header.size());
      }
      next += taken;
    }
  }
}

// Unsynced sectors land in any order, so sound records may follow a hole. Only one that was written after the
// hole had been synced shows damage.
void Log::require_torn_tail(Bytes rest) const {
  for (size_t skipped = 0; skipped < rest.size(); skipped += kAlignment) {
    if (const auto header = header_at(rest.substr(skipped), end_ + skipped);
        header && header->synced > end_) {
      fail(Code::kCorrupt, "{} is damaged at byte {}, in a record that had been synced",
           segment_path(stem_, segments_.back()).string(), end_ - segments_.back());
    }
  }
}

void Log::resume() {
  health_.insist([&] {
    for (; !segments_.empty() && segments_.back() > end_; segments_.pop_back()) {
      disk_.remove(segment_path(stem_, segments_.back()));
      disk_.sync_directory(stem_.parent_path());
    }
  });
  if (!segments_.empty()) resume_last_segment();
  synced_ = end_.load();
}

void Log::ensure_file() {
  if (!file_) begin_segment();
}

void Log::resume_last_segment() {
  file_ = disk_.open(segment_path(stem_, segments_.back()), Open::kExisting);
  file_start_ = segments_.back();
  file_bytes_ = end_ - file_start_;
  // After a failed sync the kernel can show bytes that it will never write, unless they are written again.
  // On a copy-on-write file system that needs room.
  const uint64_t proven = std::max<LogOffset>(synced_, file_start_) - file_start_;
  std::string unproven(file_bytes_ - proven, '\0');
  file_->read(proven, unproven);
  if (!unproven.empty()) health_.attempt(Health::Writer::kLog, [&] { file_->write(proven, unproven); });
  health_.insist([&] {
    file_->truncate(file_bytes_);
    file_->sync();
  });
}

void Log::begin_segment() {
  sync();
  std::unique_ptr<File> file;
  uint64_t bytes = 0;
  health_.attempt(Health::Writer::kLog, [&] {
    // A reused file's records cannot pass for new ones, because each checksum covers the record's offset.
    if (const auto spare = take_file_before(needed_from_)) disk_.rename(*spare, segment_path(stem_, end_));
    file = disk_.open(segment_path(stem_, end_), Open::kCreate);
    bytes = file->size();
  });
  health_.insist([&] { disk_.sync_directory(stem_.parent_path()); });
  const std::scoped_lock lock(sync_mutex_, segments_mutex_);
  file_ = std::move(file);
  file_start_ = end_;
  file_bytes_ = bytes;
  segments_.push_back(file_start_);
}

void Log::append(Bytes payload) {
  if (payload.size() > kMaxPayloadBytes) fail(Code::kInvalid, "more than 1 GiB was given to the log at once");
  if (!file_ || end_ - file_start_ >= segment_bytes_) begin_segment();
  RecordHeader header{0, kTreeFormat, crc32c(payload), static_cast<uint32_t>(payload.size()), synced_};
  header.checksum = checksum(header, end_);
  const size_t size = header.size();
  const uint64_t growth = std::min(kGrowthBytes, segment_bytes_ / 4);
  const uint64_t offset = end_ - file_start_;
  const bool grows = offset + size > file_bytes_ && size < growth / 4;
  record_.assign(bytes_of(header)).append(payload);
  record_.resize(aligned(offset + size + (grows ? growth : 0), kBlockBytes) - offset);
  write_record();
  end_ += size;
  if (record_.capacity() > segment_bytes_) std::string().swap(record_);
}

void Log::write_record() {
  const uint64_t offset = end_ - file_start_;
  try {
    health_.attempt(Health::Writer::kLog, [&] { file_->write(offset, record_); });
  } catch (const Error&) {
    // The record may be whole even so, and must not come back after it was reported as refused.
    const std::lock_guard lock(sync_mutex_);
    health_.insist([&] {
      file_->truncate(offset);
      file_->sync();
    });
    file_bytes_ = offset;
    throw;
  }
  file_bytes_ = std::max<uint64_t>(file_bytes_, offset + record_.size());
}

void Log::sync() {
  const std::lock_guard lock(sync_mutex_);
  const LogOffset end = end_;
  if (end == synced_) return;
  health_.insist([&] { file_->sync(); });
  synced_ = end;
}

// By reference, because the lock guards the limit too.
std::optional<Path> Log::take_file_before(const LogOffset& limit) {
  const std::lock_guard lock(segments_mutex_);
  if (segments_.size() < 2 || segments_[1] > limit) return std::nullopt;
  Path path = segment_path(stem_, segments_.front());
  segments_.pop_front();
  return path;
}

void Log::release(LogOffset start) {
  const std::lock_guard lock(segments_mutex_);
  surplus_before_ = std::exchange(needed_from_, start);
}

bool Log::remove_a_surplus_file() {
  const auto surplus = take_file_before(surplus_before_);
  if (surplus) health_.insist([&] { disk_.remove(*surplus); });
  return surplus.has_value();
}

void Log::trim(LogOffset start) {
  release(start);
  while (remove_a_surplus_file()) {
  }
}

}  // namespace tidemark
