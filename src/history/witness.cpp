#include "history/witness.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/last_path.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEWITN", 2, 1};
constexpr size_t kSlots = 3;
constexpr size_t kBlocks = 2 * kSlots;  // block b is a copy of slot b % kSlots
constexpr size_t kBlockBytes = 4096;
constexpr size_t kRecordBytes = 512;  // one sector

std::string encode_slot(uint64_t sequence, const WitnessRecord& witnessed) {
  std::string out;
  out.reserve(kRecordBytes);
  put_fixed(out, sequence);
  put_fixed(out, witnessed.database);
  put_fixed(out, witnessed.node_id);
  put_fixed(out, witnessed.shown);
  put_fixed(out, witnessed.restore_id);
  put_fixed(out, witnessed.fenced_by);
  put_fixed(out, witnessed.primary);
  put_fixed(out, witnessed.doubt);
  put_fixed(out, witnessed.just_restored);
  put_fixed(out, witnessed.header.has_value());
  if (witnessed.header) witnessed.header->encode(out);
  put_fixed(out, witnessed.spent);
  put_fixed(out, witnessed.unvouched_start);
  put_fixed(out, witnessed.unvouched_served);
  TIDEMARK_CHECK(out.size() <= kRecordBytes - kEnvelope.overhead());
  out.resize(kRecordBytes - kEnvelope.overhead());
  return kEnvelope.wrap(out);
}

std::optional<std::pair<uint64_t, WitnessRecord>> decode_slot(Bytes slot, const Path& path) {
  const auto record =
      kEnvelope.unwrap(slot.substr(0, kRecordBytes), fmt::format("the witness {}", path.string()));
  if (!record) return {};
  ByteReader reader(*record);
  const auto sequence = reader.fixed<uint64_t>();
  WitnessRecord witnessed;
  witnessed.database = reader.fixed<DatabaseId>();
  witnessed.node_id = reader.fixed<uint64_t>();
  witnessed.shown = reader.fixed<Point>();
  witnessed.restore_id = reader.fixed<uint64_t>();
  witnessed.fenced_by = reader.fixed<Version>();
  witnessed.primary = reader.fixed<uint8_t>() != 0;
  witnessed.doubt = reader.fixed<Doubt>();
  witnessed.just_restored = reader.fixed<uint8_t>() != 0;
  if (reader.fixed<uint8_t>() != 0) witnessed.header = SignedHeader::decode(reader);
  witnessed.spent = reader.fixed<Version>();  // format 1 has zeros from here on
  witnessed.unvouched_start = reader.fixed<Version>();
  witnessed.unvouched_served = reader.fixed<Version>();
  return {{sequence, witnessed}};
}

// Returns the block that cannot be read, if any. Two could hide both copies of the newest slot, so they
// throw.
std::optional<size_t> read_blocks(File& file, std::span<char> blocks) {
  std::optional<size_t> unreadable;
  for (size_t index = 0; index < kBlocks; ++index) {
    const std::span block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    try {
      file.read(index * kBlockBytes, block);
    } catch (const Error&) {
      if (std::exchange(unreadable, index)) throw;
      std::ranges::fill(block, '\0');
    }
  }
  return unreadable;
}

// Of a directory's canonical path.
std::string witness_name(const Path& directory) {
  return to_hex(bytes_of(sha256({(directory / "").string()})).substr(0, 16)) + ".witness";
}

Path witness_path(Disk& disk, const Path& state_directory, const Path& directory) {
  const std::string data = (disk.canonical(directory) / "").string();
  const Path state = disk.canonical(state_directory) / "";
  if (state.string().starts_with(data)) {
    fail(Code::kInvalid,
         "the state directory {} is inside {}, so an old copy would bring its own witness; "
         "give --state-dir a place outside it",
         state_directory.string(), directory.string());
  }
  return state / witness_name(disk.canonical(directory));
}

}  // namespace

uint64_t next_restore_id(uint64_t last, Environment environment) {
  // The random part keeps ids apart when the clock and the witness have both gone back.
  constexpr uint64_t kSpread = uint64_t{1} << 24;
  const uint64_t now = std::min(environment.clock.unix_micros(), kVersionLimit / 2);
  return std::max(last, now) + 1 + environment.random.next() % kSpread;
}

Witness::Witness(Disk& disk, const Path& state_directory, const Path& directory)
    : disk_(disk), directory_(directory), path_(witness_path(disk, state_directory, directory)) {
  disk.make_directory(state_directory);
  load(path_);
  const auto former = witnessed_ ? std::nullopt : former_path(disk, directory);
  const Path former_file = former ? path_.parent_path() / witness_name(*former) : Path();
  if (former && disk.exists(former_file)) {
    if (left_behind(disk, *former, directory)) {
      original_ = *former;
    } else {
      const auto locked_meanwhile = std::move(file_);
      load(former_file);
      disk.rename(former_file, path_);
      spdlog::info("{} was moved from {}, and keeps its witness", disk.canonical(directory).string(),
                   former->string());
    }
  }
  disk.sync_directory(state_directory);
}

void Witness::load(const Path& file) {
  file_ = disk_.open(file, Open::kCreate);
  if (!file_->try_lock()) {
    fail(Code::kInvalid, "{} is locked: another process is using it; stop that process first",
         directory_.string());
  }
  std::string blocks(kBlocks * kBlockBytes, '\0');
  const std::optional<size_t> unreadable = read_blocks(*file_, blocks);
  if (const uint64_t size = file_->size(); size < blocks.size()) {
    // Takes its room now, so that a full disk cannot stop a write later.
    file_->write(size, Bytes(blocks).substr(size));
  }
  for (size_t index = 0; index < kBlocks; ++index) {
    const auto found = decode_slot(Bytes(blocks).substr(index * kBlockBytes), file);
    if (!found || found->first <= sequence_) continue;
    std::tie(sequence_, witnessed_) = *found;
    live_slot_ = (index + 1) % kSlots;
  }
  // The newest slot may have one sound copy, or be only in the cache after a failed sync. Whole blocks,
  // because the kernel would have to read one to change a part.
  std::string block = witnessed_ ? encode_slot(sequence_, *witnessed_) : "";
  block.resize(kBlockBytes);
  for (size_t index = 0; index < kBlocks; ++index) {
    const bool newest = witnessed_ && (index + 1) % kSlots == live_slot_;
    if (newest || index == unreadable) file_->write(index * kBlockBytes, block);
  }
  file_->sync();
}

std::optional<WitnessRecord> Witness::read(const DatabaseId& database) const {
  const std::lock_guard lock(mutex_);
  return witnessed_ && witnessed_->database == database ? witnessed_ : std::nullopt;
}

void Witness::save(const WitnessRecord& witnessed) {
  const std::scoped_lock lock(syncing_, mutex_);
  write_durably(witnessed);
  note_path(disk_, directory_);
}

void Witness::update(const std::function<bool(WitnessRecord&)>& change) {
  const auto lasting = [](const WitnessRecord& of) {
    return std::tuple(of.node_id, of.restore_id, of.primary, of.doubt, of.fenced_by, of.spent);
  };
  const auto changed = [&]() -> std::optional<WitnessRecord> {
    std::optional<WitnessRecord> next = witnessed_;
    return next && change(*next) ? next : std::nullopt;
  };
  {
    const std::lock_guard lock(mutex_);
    const auto next = changed();
    if (!next) return;
    if (lasting(*next) == lasting(witnessed_.value_or(*next))) {
      write(*next);
      witnessed_ = next;
      return;
    }
  }
  const std::scoped_lock lock(syncing_, mutex_);
  if (const auto next = changed()) write_durably(*next);
}

void Witness::raise(Doubt doubt) {
  update([&](WitnessRecord& witnessed) {
    return witnessed.doubt != Doubt::kNeedsVoucher && std::exchange(witnessed.doubt, doubt) != doubt;
  });
}

void Witness::sync() {
  const std::lock_guard syncing(syncing_);
  std::unique_lock lock(mutex_);
  if (live_ == Live::kSynced || !witnessed_) return;
  if (live_ == Live::kInDoubt) write(*witnessed_);
  live_ = Live::kSynced;
  const size_t written = std::exchange(live_slot_, (live_slot_ + 1) % kSlots);
  lock.unlock();
  try {
    file_->sync();
  } catch (const Error&) {
    // That slot may never reach the disk, so the one before it must stay as it is.
    lock.lock();
    live_slot_ = written;
    live_ = Live::kInDoubt;
    throw;
  }
}

void Witness::write(const WitnessRecord& witnessed) {
  live_ = Live::kInDoubt;
  const std::string record = encode_slot(++sequence_, witnessed);
  for (int left = 2; left > 0; --left) {
    file_->write((live_slot_ + next_copy_ * kSlots) * kBlockBytes, record);
    next_copy_ ^= 1;
  }
  live_ = Live::kWritten;
}

void Witness::write_durably(const WitnessRecord& witnessed) {
  write(witnessed);
  live_ = Live::kInDoubt;
  file_->sync();
  live_slot_ = (live_slot_ + 1) % kSlots;
  live_ = Live::kSynced;
  witnessed_ = witnessed;
}

}  // namespace tidemark
