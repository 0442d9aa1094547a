#include "store/disk/log.h"

#include <algorithm>
#include <charconv>

#include "base/attempt.h"
#include "page/geometry.h"
#include "store/disk/failed_reads.h"

namespace tidemark {
namespace {

constexpr size_t kMaxPayloadBytes = size_t{1} << 30;
// A sync that overwrites is twice as fast as one that grows the file, so old files are reused, and a new one
// is grown ahead with zeros.
constexpr uint64_t kGrowthBytes = uint64_t{64} << 10;
// A file that has this much grows by as much, so that few syncs of a busy log pay for it.
constexpr uint64_t kMostGrowthBytes = uint64_t{512} << 10;
// A write that ended inside a block which the kernel no longer caches would have to read that block first.
constexpr size_t kBlockBytes = 4096;
// A larger record takes several writes, so the buffer that stays is small.
constexpr size_t kBufferBytes = size_t{256} << 10;
// A thousand keys or more, whose reads keep a disk busy. The pages that a run replaces stay until it ends.
constexpr size_t kRunBytes = size_t{256} << 10;

// The last record is followed by zeros up to here. They show that the log ends cleanly.
uint64_t end_of_zeros(uint64_t record_end) {
  return (record_end + sizeof(RecordHeader) + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

struct Salvaged {
  std::string content;            // with zeros for the blocks that cannot be read
  uint64_t unreadable_until = 0;  // where the last of those ends

  std::span<char> from(uint64_t offset) {
    return std::span(content).subspan(std::min<uint64_t>(offset, content.size()));
  }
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
    : disk_(disk), health_(health), stem_(std::move(stem)), coder_(salt), segment_bytes_(segment_bytes) {
  for (const std::string& name : disk_.list(stem_.parent_path())) {
    LogOffset start = 0;
    std::from_chars(name.data() + (name.rfind('.') + 1), name.data() + name.size(), start, 16);
    if (segment_path(stem_, start).filename() == name) segments_.push_back(start);
  }
}

Path Log::segment_path(const Path& stem, LogOffset start) {
  return Path(stem) += fmt::format(".{:016x}", start);
}

uint64_t Log::replay(LogOffset start, std::optional<LogOffset> stop, const Visit& visit) {
  if (start != end_) {
    end_ = synced_ = start;
    unproven_.clear();
  }
  if (start == stop) return 0;
  auto segment = std::ranges::upper_bound(segments_, start);
  if (segment == segments_.begin()) fail(Code::kCorrupt, "a file of {}.* is missing", stem_.string());
  for (--segment; end_ != stop; ++segment) {
    const Path path = segment_path(stem_, *segment);
    Salvaged file = salvage(*disk_.open(path, Open::kRead));
    const LogOffset from = end_;
    const bool last = segment + 1 == segments_.end();
    const auto torn = attempt([&] {
      replay_segment(file.from(end_ - *segment), stop.value_or(UINT64_MAX), visit);
      const bool whole = end_ == stop || (!last && segment[1] == end_);
      if (!whole && *segment + file.unreadable_until > end_) {
        FailedReads::note();
        fail(Code::kCorrupt, "{} cannot be read up to byte {}; check the disk", path.string(),
             file.unreadable_until);
      }
      const std::span rest = file.from(end_ - *segment);
      return last && !stop ? measure_torn_tail({rest.data(), rest.size()}) : 0;
    });
    keep_unproven(std::move(file.content), *segment, from);
    if (!torn) throw Error(torn.error());
    if (last && !stop) return *torn;
    if (end_ != stop && (last || segment[1] != end_)) {
      fail(Code::kCorrupt, "{} is damaged at byte {}, or the file after it is missing", path.string(),
           end_ - *segment);
    }
    // A file was synced before the next was begun.
    if (end_ != stop) std::string().swap(unproven_);
  }
  return 0;
}

std::string Log::read_one(LogOffset start, LogOffset stop) {
  end_ = start;
  if (start == stop) return {};
  if (const auto next = std::ranges::upper_bound(segments_, start); next != segments_.begin()) {
    const auto file = disk_.open(segment_path(stem_, next[-1]), Open::kRead);
    std::string bytes(sizeof(RecordHeader), '\0');
    file->read(start - next[-1], bytes);
    // A header with bad bytes may yet be corrected.
    const auto header = coder_.header_at(bytes, start);
    bytes.resize(header ? header->size() : file->size());
    file->read(start - next[-1], bytes);
    if (const auto record = coder_.read(bytes, start)) {
      end_ += record->header.size();
      return std::string(record->payload);
    }
  }
  fail(Code::kCorrupt, "a file of {}.* is missing or damaged", stem_.string());
}

std::vector<LogRecord> Log::next_run(std::span<char> rest, LogOffset stop) const {
  std::vector<LogRecord> run;
  for (LogOffset offset = end_; offset < std::min(stop, end_ + kRunBytes);) {
    const auto record = coder_.read(rest, offset);
    if (!record) break;
    if (record->header.tree_format != kTreeFormat) {
      if (offset != end_) break;  // the records before it come first
      fail(Code::kInvalid,
           "the log needs tree format {}, and this program has {}; use the release that wrote it",
           record->header.tree_format, kTreeFormat);
    }
    run.push_back(*record);
    offset += record->header.size();
    rest = rest.subspan(record->header.size());
  }
  return run;
}

void Log::replay_segment(std::span<char> rest, LogOffset stop, const Visit& visit) {
  for (std::vector<LogRecord> run; !(run = next_run(rest, stop)).empty();) {
    std::vector<Bytes> payloads(run.size());
    std::ranges::transform(run, payloads.begin(), &LogRecord::payload);
    for (size_t next = 0; next < run.size();) {
      const size_t taken = visit(std::span(payloads).subspan(next));
      for (const LogRecord& record : std::span(run).subspan(next, taken)) {
        synced_ = std::max<LogOffset>(synced_, record.header.synced);
        end_ += record.header.size();
        corrected_ += record.corrected ? 1 : 0;
        rest = rest.subspan(record.header.size());
      }
      next += taken;
    }
  }
}

// Unsynced sectors land in any order, so sound records may follow a hole. Only one that was written after the
// hole had been synced shows damage.
uint64_t Log::measure_torn_tail(Bytes rest) const {
  const uint64_t in_file = end_ - segments_.back();
  uint64_t written = 0;
  for (size_t skipped = 0; skipped < rest.size(); skipped += kRecordAlignment) {
    const auto header = coder_.header_at(rest.substr(skipped), end_ + skipped);
    if (!header) continue;
    if (header->synced > end_) {
      fail(Code::kCorrupt, "{} is damaged at byte {}, in a record that had been synced",
           segment_path(stem_, segments_.back()).string(), in_file);
    }
    written = skipped + header->size();
  }
  if (written >= rest.size()) return written;
  const Bytes zeros = rest.substr(written, end_of_zeros(in_file + written) - (in_file + written));
  return zeros.find_first_not_of('\0') == Bytes::npos ? written : rest.size();
}

bool Log::search(LogOffset start, const std::function<bool(LogOffset, Bytes)>& visit) {
  std::unique_lock lock(segments_mutex_);
  const std::deque<LogOffset> segments = segments_;
  lock.unlock();
  bool readable = true;
  for (auto segment = segments.begin(); segment != segments.end(); ++segment) {
    if (segment + 1 != segments.end() && segment[1] <= start) continue;
    Salvaged file = salvage(*disk_.open(segment_path(stem_, *segment), Open::kRead));
    readable &= file.unreadable_until == 0 || *segment + file.unreadable_until <= start;
    // Trying to correct a header at every place would take too long.
    bool expected = true;
    for (LogOffset offset = std::max(start, *segment); offset - *segment < file.content.size();) {
      const std::span rest = file.from(offset - *segment);
      const bool likely = expected || coder_.header_at({rest.data(), rest.size()}, offset);
      const auto record = likely ? coder_.read(rest, offset) : std::nullopt;
      if (record && !visit(offset, record->payload)) return readable;
      offset += record ? record->header.size() : kRecordAlignment;
      expected = record.has_value();
    }
  }
  return readable;
}

void Log::keep_unproven(std::string file, LogOffset file_start, LogOffset replayed_from) {
  if (end_ == replayed_from) return;
  const LogOffset proven = std::clamp<LogOffset>(synced_, file_start, end_);
  file.resize(end_ - file_start);
  file.erase(0, std::max(proven, replayed_from) - file_start);
  if (proven < replayed_from)
    file.insert(0, unproven_, unproven_.size() - std::min<size_t>(unproven_.size(), replayed_from - proven));
  if (file.size() < file.capacity() / 4) file.shrink_to_fit();
  unproven_ = std::move(file);
}

void Log::sync_replayed() {
  const LogOffset start = *std::prev(std::ranges::lower_bound(segments_, end_.load()));
  const auto file = disk_.open(segment_path(stem_, start), Open::kExisting);
  write_unproven_again(*file, start);
  health_.insist([&] { file->sync(); });
}

void Log::resume() {
  health_.insist([&] {
    for (; !segments_.empty() && segments_.back() > end_; segments_.pop_back()) {
      disk_.remove(segment_path(stem_, segments_.back()));
      disk_.sync_directory(stem_.parent_path());
    }
  });
  // A disk that guards files can put back only those that it has opened.
  for (const LogOffset start : segments_) disk_.open(segment_path(stem_, start), Open::kRead);
  if (!segments_.empty()) resume_last_segment();
  synced_ = end_.load();
}

void Log::cut_if_put_off() {
  if (!cut_put_off_) return;
  if (!file_) {
    const std::scoped_lock lock(sync_mutex_, segments_mutex_);
    resume();
  }
  ensure_file();
  cut_put_off_ = false;
}

void Log::ensure_file() {
  if (!file_) begin_segment();
}

void Log::leave_large_file() try {
  if (file_ && end_ != file_start_ && file_bytes_ > 2 * segment_bytes_ + kGrowthBytes) begin_segment();
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
  health_.forget_full(Health::Writer::kLog);
}

// After a failed sync the kernel can show bytes that it will never write, unless they are written again.
// It can also drop them at any time, so they are not read again. On a copy-on-write file system this needs
// room.
void Log::write_unproven_again(File& file, LogOffset file_start) {
  if (!unproven_.empty() && end_ > file_start) {
    health_.attempt(Health::Writer::kLog,
                    [&] { file.write(end_ - unproven_.size() - file_start, unproven_); });
  }
  std::string().swap(unproven_);
}

void Log::resume_last_segment() {
  file_ = disk_.open(segment_path(stem_, segments_.back()), Open::kExisting);
  file_start_ = segments_.back();
  zeros_until_ = file_bytes_ = end_ - file_start_;
  write_unproven_again(*file_, file_start_);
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
    if (const auto spare = take_file_before(needed_from_)) {
      // Or a kill before its first record would look like a torn write.
      disk_.open(*spare, Open::kExisting)->write(0, std::string(kBlockBytes, '\0'));
      disk_.rename(*spare, segment_path(stem_, end_));
    }
    file = disk_.open(segment_path(stem_, end_), Open::kCreate);
    bytes = file->size();
  });
  health_.insist([&] { disk_.sync_directory(stem_.parent_path()); });
  const std::scoped_lock lock(sync_mutex_, segments_mutex_);
  file_ = std::move(file);
  file_start_ = end_;
  file_bytes_ = bytes;
  zeros_until_ = 0;
  segments_.push_back(file_start_);
}

void Log::append_parts(std::span<const Bytes> payload) {
  size_t bytes = 0;
  for (const Bytes part : payload) bytes += part.size();
  if (bytes > kMaxPayloadBytes) fail(Code::kInvalid, "more than 1 GiB was given to the log at once");
  cut_if_put_off();
  if (!file_ || end_ - file_start_ >= segment_bytes_) begin_segment();

  const RecordCoder::Frame frame = coder_.frame(payload, end_, synced_);
  const size_t size = frame.header.size();
  const uint64_t offset = end_ - file_start_;
  const bool follows_own_record = offset > 0 && file_bytes_ > offset;
  write_record(payload, frame, end_of_write(offset, size));
  if (follows_own_record) require_no_hole_before(offset);
  end_ += size;
}

uint64_t Log::end_of_write(uint64_t offset, size_t size) const {
  const uint64_t end = offset + size;
  if (end_of_zeros(end) <= zeros_until_) return end;
  const uint64_t growth = std::max(std::min(kGrowthBytes, segment_bytes_ / 4),
                                   std::min({kMostGrowthBytes, offset, segment_bytes_ / 16}));
  const bool grows = end_of_zeros(end) > file_bytes_ && size < growth / 4;
  return end_of_zeros(grows ? std::max(end, std::min<uint64_t>(end + growth, segment_bytes_)) : end);
}

// A file that was cut short just before a write has its size again, and zeros for the last record's check
// word.
void Log::require_no_hole_before(uint64_t offset) {
  std::array<char, 2 * kRecordAlignment> last{};
  if (!file_->read_if_in_memory(offset - last.size(), last) || last != decltype(last){}) return;
  health_.insist([&] {
    fail(Code::kIo, "{} was cut short while in use, so run `tidemark backup` before you stop this node",
         segment_path(stem_, file_start_).string());
  });
}

void Log::write_record(std::span<const Bytes> payload, const RecordCoder::Frame& frame, uint64_t until) {
  const uint64_t offset = end_ - file_start_;
  uint64_t written = offset;
  const auto write = [&](Bytes bytes) {
    health_.attempt(Health::Writer::kLog, [&] { file_->write(written, bytes); });
    written += bytes.size();
  };
  try {
    record_.assign(bytes_of(frame.header));
    for (Bytes part : payload) {
      while (!part.empty()) {
        const size_t full = kBufferBytes - written % kBlockBytes;
        const Bytes taken = part.substr(0, full - record_.size());
        record_.append(taken);
        part.remove_prefix(taken.size());
        if (record_.size() < full) break;
        write(record_);
        record_.clear();
      }
    }
    put_fixed(record_, frame.check_word);
    record_.resize(until - written);
    write(record_);
  } catch (const Error&) {
    // The record may be whole even so, and must not come back after it was reported as refused.
    const std::lock_guard lock(sync_mutex_);
    health_.insist([&] {
      file_->truncate(offset);
      file_->sync();
    });
    zeros_until_ = file_bytes_ = offset;
    throw;
  }
  file_bytes_ = std::max(file_bytes_, until);
  zeros_until_ = std::max(zeros_until_, until);
}

void Log::sync() {
  const std::lock_guard lock(sync_mutex_);
  const LogOffset end = end_;
  if (end == synced_) return;
  if (file_) {
    health_.insist([&] { file_->sync(); });
  } else {
    sync_replayed();
  }
  synced_ = end;
}

// By reference, because the lock guards the limit too.
std::optional<Path> Log::take_file_before(const LogOffset& limit, size_t kept) {
  const std::lock_guard lock(segments_mutex_);
  if (segments_.size() < 2 + kept || segments_[1 + kept] > std::min(limit, kept_from_)) return std::nullopt;
  Path path = segment_path(stem_, segments_.front());
  segments_.pop_front();
  return path;
}

void Log::release(LogOffset start) {
  const std::lock_guard lock(segments_mutex_);
  surplus_before_ = std::exchange(needed_from_, start);
}

void Log::keep_from(LogOffset start) {
  const std::lock_guard lock(segments_mutex_);
  kept_from_ = start;
}

LogOffset Log::start() {
  const std::lock_guard lock(segments_mutex_);
  return segments_.empty() ? end() : segments_.front();
}

bool Log::remove_a_surplus_file(size_t kept) {
  const auto surplus = take_file_before(surplus_before_, kept);
  if (surplus) health_.insist([&] { disk_.remove(*surplus); });
  return surplus.has_value();
}

void Log::trim(LogOffset start) {
  release(start);
  while (remove_a_surplus_file(0)) {
  }
}

void Log::erase_before(LogOffset start) {
  if (start == end_ && end_ != file_start_) begin_segment();
  release(start);
  trim(start);
  disk_.sync_directory(stem_.parent_path());
  for (auto first = segments_.begin(); first != segments_.end(); ++first) {
    const auto file = disk_.open(segment_path(stem_, *first), Open::kExisting);
    // A file that was used again has older records beyond its own.
    file->truncate((first + 1 == segments_.end() ? end() : first[1]) - *first);
    if (*first < start) erase_range(*file, 0, start - *first);
    file->sync();
  }
  zeros_until_ = file_bytes_ = end_ - file_start_;
}

}  // namespace tidemark
