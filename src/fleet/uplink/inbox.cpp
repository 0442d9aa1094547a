#include "fleet/uplink/inbox.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"
#include "transfer/chunk.h"

namespace tidemark {
namespace {

// Named as a spool is, so that a start removes it.
constexpr const char* kNextInboxFile = "0000000000000000";
constexpr uint64_t kWritesPerWindow = 8;
// Twice what the engine leaves unsaved, so that the link has room while it saves.
constexpr uint64_t kWindowsPerRing = 8;
// Of an unfinished chunk, in the file and in memory. Only one with a large value is longer.
constexpr uint64_t kMostKeptTwice = 1200 << 10;

}  // namespace

struct Inbox::Job {
  struct Write {
    ChunkPtr chunk;  // for the loop alone
    uint64_t mark = 0;
    InboxFile::Part part;
    std::optional<InboxFile::Extent> extent;
  };

  bool removes = false;  // the file, unless the next one takes its place
  bool promotes = false;
  std::shared_ptr<InboxFile> file;
  OfferPtr offer;
  std::shared_ptr<InboxFile> next_file;
  OfferPtr next_offer;  // if the writes are for that file
  std::vector<Write> writes;
  bool saves = false;
  bool in_ring = false;  // all that is needed
  std::optional<uint64_t> needed;
  bool short_of_room = false;
};

Inbox::Inbox(const FleetContext& context, std::function<void(uint64_t)> filed)
    : context_(context),
      path_(context.directory / kInboxFile),
      next_path_(context.directory / kSpoolDirectory / kNextInboxFile),
      filed_(std::move(filed)) {}

void Inbox::recover(Follower& follower, std::move_only_function<void(std::vector<ChunkPtr>)> done) {
  busy_ = true;
  const auto found = std::make_shared<InboxFile::Found>();
  context_.offload(
      context_.saves,
      [this, found] {
        Disk& disk = context_.environment.disk;
        return disk.exists(path_) ? std::make_shared<InboxFile>(disk, path_, *found) : nullptr;
      },
      [this, found, &follower, done = std::move(done)](auto file) mutable {
        if (!file) spdlog::info("dropped what had arrived of a transfer: {}", file.error().what());
        if (!file || *file) file_offer_ = std::make_shared<const Offer>(found->offer);
        auto go_on = [this, found, file = file.value_or(nullptr),
                      done = std::move(done)](const Want& want) mutable {
          busy_ = false;
          done(file ? adopt(std::move(file), std::move(*found), want) : std::vector<ChunkPtr>());
          tend();
        };
        if (!file_offer_) return go_on(Want());
        follower.want([this, go_on = std::move(go_on)](Want want) mutable {
          context_.loop.post(std::bind_front(std::move(go_on), std::move(want)));
        });
      });
}

std::vector<Inbox::ChunkPtr> Inbox::adopt(std::shared_ptr<InboxFile> file, InboxFile::Found found,
                                          const Want& want) {
  const bool begun = want.partial && want.partial->offer.same_body(found.offer);
  const uint64_t next = begun ? want.partial->chunks : 0;
  std::erase_if(found.chunks, [&](const auto& each) { return each.first.chunk < next; });
  if (found.chunks.empty() || found.chunks.front().first.chunk != next || !want.could_take(found.offer))
    return {};

  file_ = std::move(file);
  std::vector<ChunkPtr> whole;
  for (auto& [part, extent] : found.chunks) {
    const uint64_t written = part.bytes.size();
    const auto memory = part.ends_chunk ? nullptr : std::make_shared<std::string>(std::move(part.bytes));
    chunks_.push_back(std::make_shared<InboxChunk>(file_offer_, part.chunk, whole.size() + 1, part.ends_chunk,
                                                   part.ends_body, memory, file_, extent, written));
    if (part.ends_chunk) whole.push_back(chunks_.back());
  }
  if (const InboxChunk& last = *chunks_.back(); last.whole && !last.ends_body)
    chunks_.push_back(std::make_shared<InboxChunk>(file_offer_, last.index + 1));
  return whole;
}

bool Inbox::begin(const BodyStart& start) {
  const InboxChunk* open = unfinished();
  const bool goes_on =
      open != nullptr && open->offer->same_body(start.offer) && open->index == start.first_chunk;
  if (goes_on && start.first_byte == open->size()) return true;
  if (start.first_byte != 0) return false;
  const OfferPtr offer = goes_on ? open->offer : std::make_shared<const Offer>(start.offer);
  if (open != nullptr && (goes_on || offer->builds_on_partial)) {
    chunks_.pop_back();  // those before it may be the only durable copy of what the engine has built
  } else {
    give_up_rest();
  }
  chunks_.push_back(std::make_shared<InboxChunk>(offer, start.first_chunk));
  return true;
}

Inbox::ChunkPtr Inbox::add(const Piece& piece, uint64_t mark) {
  ChunkPtr chunk = chunks_.back();
  *chunk->memory += piece.bytes;
  chunk->mark = mark;
  chunk->whole = piece.ends_chunk;
  chunk->ends_body = piece.ends_chunk && piece.ends_body;
  if (chunk->whole && !chunk->ends_body)
    chunks_.push_back(std::make_shared<InboxChunk>(chunk->offer, chunk->index + 1));
  new_bytes_ += piece.bytes.size();
  tend_soon();
  return chunk->whole ? chunk : nullptr;
}

void Inbox::taken(uint64_t mark, bool saved) {
  for (const ChunkPtr& chunk : chunks_) {
    if (!chunk->whole || chunk->mark > mark) break;
    taken_ = chunk->mark;
    if (chunk->index == 0) saved_ = std::max(saved_, chunk->mark - 1);
    if (saved || chunk->ends_body) saved_ = std::max(saved_, chunk->mark);
  }
  if (chunks_.empty()) return;
  // The link may be waiting for room in a ring.
  saved&& chunks_.front()->file ? tend() : tend_soon();
}

void Inbox::give_up_rest() {
  if (unfinished() == nullptr) return;
  chunks_.pop_back();
  saved_ = taken_;
  tend_soon();
}

void Inbox::clear() {
  chunks_.clear();
  tend();
}

void Inbox::flush(std::move_only_function<void(bool)> done) {
  flushed_ = std::move(done);
  tend();
}

bool Inbox::has_backlog() const {
  return std::ranges::any_of(chunks_,
                             [&](const ChunkPtr& chunk) { return chunk->whole && chunk->mark > taken_; });
}

uint64_t Inbox::backlog_in_memory() const {
  uint64_t bytes = 0;
  for (const ChunkPtr& chunk : chunks_) {
    if (chunk->whole && chunk->mark > taken_ && chunk->memory) bytes += chunk->memory->size();
  }
  return bytes;
}

// A short body is applied before the tick is over, and never touches the disk.
void Inbox::tend_soon() {
  if (new_bytes_ >= context_.tuning.window_bytes / kWritesPerWindow) tend();
  if (std::exchange(tending_soon_, true)) return;
  context_.loop.post_after(context_.tuning.tick, [this] {
    tending_soon_ = false;
    tend();
  });
}

void Inbox::tend() {
  // With no file to keep them in, chunks that the engine has taken would only fill memory.
  const bool writable = !short_of_room_ && !write_failed_ && !read_failed_;
  const uint64_t done_with = writable && new_bytes_ < context_.tuning.window_bytes ? saved_ : taken_;
  for (; !chunks_.empty() && chunks_.front()->whole && chunks_.front()->mark <= done_with;
       chunks_.pop_front()) {
    if (chunks_.front()->file && !unsaved_since_) unsaved_since_ = context_.now();
  }
  if (busy_) return;

  const auto job = std::make_shared<Job>();
  job->offer = chunks_.empty() ? nullptr : chunks_.front()->offer;
  job->removes = file_offer_ && (file_offer_ != job->offer || (short_of_room_ && !chunks_.front()->file));
  job->file = file_;
  job->next_file = next_file_;
  if (job->offer && chunks_.front()->file) job->needed = chunks_.front()->extent.begin;
  new_bytes_ = 0;
  if (job->removes) {
    read_failed_ |= file_ && file_->failed_a_read();
    write_failed_ = false;
    job->promotes = next_file_ != nullptr;
    file_ = std::exchange(next_file_, nullptr);
    file_offer_ = std::exchange(next_offer_, nullptr);
    if (job->promotes) unsaved_since_ = context_.now();
  } else if (writable) {
    gather_parts(*job);
  }
  job->in_ring = file_ && !job->removes && file_->is_in_ring(job->needed);
  if (job->in_ring && unsaved_since_)
    unsaved_since_ =
        job->needed ? std::optional(std::max(*unsaved_since_, chunks_.front()->written_since)) : std::nullopt;
  const bool overdue = unsaved_since_ && context_.now() - *unsaved_since_ >= context_.tuning.inbox_sync;
  job->saves =
      file_ && !job->removes && !write_failed_ && unsaved_since_ && (overdue || flushed_ || short_of_room_);
  if (job->saves || !file_ || write_failed_) unsaved_since_.reset();
  if (job->next_offer) next_offer_ = job->next_offer;
  if (!job->writes.empty()) file_offer_ = job->offer;

  const bool awaits_room = short_of_room_ && job->offer && !flushed_;
  if (!job->removes && job->writes.empty() && !job->saves && !awaits_room) {
    if (unsaved_since_) tend_soon();
    if (flushed_) std::exchange(flushed_, nullptr)(backlog_in_memory() == 0 && !next_file_);
    return;
  }
  busy_ = true;
  context_.offload(
      context_.saves, [this, job] { run(*job); }, [this, job](const auto& result) { finish(*job, result); });
}

void Inbox::gather_parts(Job& job) const {
  auto next = std::ranges::partition_point(chunks_, [](const ChunkPtr& chunk) { return !chunk->memory; });
  if (next == chunks_.end()) return;
  const OfferPtr offer = (*next)->offer;
  if (offer != job.offer) {
    if (!file_ || (next_offer_ && next_offer_ != offer)) return;
    job.next_offer = offer;
  }
  uint64_t room = file_ && !job.next_offer ? file_->room(job.needed) : UINT64_MAX;
  for (; next != chunks_.end() && (*next)->offer == offer; ++next) {
    const InboxChunk& chunk = **next;
    if (!chunk.whole && chunk.written == chunk.size()) break;
    const uint64_t bytes = InboxFile::kPartOverhead + chunk.size() - chunk.written;
    if (bytes > room) break;
    room -= bytes;
    job.writes.push_back({*next,
                          chunk.mark,
                          {chunk.index, chunk.written, chunk.whole, chunk.ends_body,
                           chunk.memory->substr(chunk.written - chunk.dropped)}});
  }
}

// It may have the share of a spool, less what one job can add and what staging then needs to get on.
void Inbox::run(Job& job) const {
  Disk& disk = context_.environment.disk;
  if (job.removes) {
    job.file = std::exchange(job.next_file, nullptr);
    // By itself, or a FileGuard would take the file from `spool` for someone else's.
    disk.remove(path_);
    if (!job.promotes) return;
    disk.rename(next_path_, path_);
    return disk.sync_directory(path_.parent_path());
  }
  uint64_t bytes = 2 * context_.tuning.window_bytes;
  for (const auto& file : {job.file, job.next_file}) bytes += file ? file->bytes() : 0;
  job.short_of_room = bytes > context_.replica.measure_room().spools;
  if (job.short_of_room) job.writes.clear();
  if (job.in_ring) job.file->pass(job.needed);
  for (Job::Write& write : job.writes) {
    if (job.next_offer && !job.next_file) {
      disk.make_directory(next_path_.parent_path());
      job.next_file = std::make_shared<InboxFile>(disk, next_path_, *job.next_offer);
    }
    if (!job.file) job.file = std::make_shared<InboxFile>(disk, path_, *job.offer);
    write.extent = (job.next_offer ? job.next_file : job.file)->append(write.part);
    job.needed = job.needed.value_or(write.extent->begin);
  }
  // Only now, since these writes were not fitted into one.
  const auto is_stored = [](const Job::Write& write) {
    return write.part.offset == 0 && has_stored_leaves(write.part.bytes);
  };
  if (!job.next_offer && std::ranges::any_of(job.writes, is_stored))
    job.file->become_ring(kWindowsPerRing * context_.tuning.window_bytes);
  if (job.saves) job.file->save(job.needed);
}

void Inbox::finish(const Job& job, const std::expected<void, Error>& result) {
  busy_ = false;
  file_ = job.file;
  next_file_ = job.next_file;
  short_of_room_ = job.short_of_room;
  if (!result) spdlog::warn("cannot keep what arrives in {}: {}", path_.string(), result.error().what());
  write_failed_ |= !result && !job.removes;
  for (const auto& [chunk, mark, part, extent] : job.writes) {
    if (!extent) break;
    chunk->extent = {
        std::exchange(chunk->file, job.next_offer ? next_file_ : file_) ? chunk->extent.begin : extent->begin,
        extent->end};
    if (part.offset == 0) chunk->written_since = context_.now();
    chunk->written += part.bytes.size();
    if (!job.saves && !job.next_offer && !unsaved_since_) unsaved_since_ = context_.now();
    if (!chunk->whole && chunk->written - chunk->dropped > kMostKeptTwice) {
      chunk->memory = std::make_shared<std::string>(*chunk->memory, chunk->written - chunk->dropped);
      chunk->dropped = chunk->written;
      chunk->dropped_end = extent->end;
    }
    if (!part.ends_chunk) continue;
    chunk->memory.reset();
    filed_(mark);
  }
  flushed_ ? tend() : tend_soon();
}

}  // namespace tidemark
