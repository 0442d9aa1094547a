#include "fleet/source/body.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tidemark {

Body::Body(const FleetContext& context, SpoolSpace& space, Transfer transfer)
    : context_(context),
      space_(space),
      transfer_(std::move(transfer)),
      started_(context.now()),
      file_(std::make_shared<SpoolFile>(
          context.environment.disk,
          space.directory / fmt::format("{:016x}", context.environment.random.next()),
          space.budget.unreturned)),
      added_(transfer_.first_chunk),
      ready_(transfer_.first_chunk),
      ready_bytes_(transfer_.bytes_before),
      last_used_(started_) {}

Body::~Body() { drop_all(); }

void Body::add(const ChunkInfo& info, size_t most_bytes, std::move_only_function<std::string()> pack) {
  if (!open_) return;
  ends_ = info.last;
  open_ = !info.last;
  const uint32_t before = std::exchange(added_permille_, std::max(added_permille_, info.permille));
  if (info.has_stored_leaves) stored_permille_ += added_permille_ - before;
  has_stored_leaves_ |= info.has_stored_leaves;
  // A short body never touches the disk.
  const CacheBudget& budget = space_.budget;
  const bool early = added_ - transfer_.first_chunk < 2 &&
                     budget.chunks.bytes() + budget.packing.bytes() + most_bytes < context_.tuning.ring_bytes;
  const bool spent = budget.spent();
  // The lanes limit memory only once the budget is spent, so until then the file takes what does not fit.
  const bool spares_the_file =
      only_passes() && budget.chunks.bytes() + most_bytes <= budget.memory_for_chunks();
  const bool to_file = !early && !spares_the_file && (!spent || budget.files_take(most_bytes));
  packing_bytes_ += most_bytes;
  if (!info.last) space_.last_chunk_bytes = most_bytes;
  context_.offload(
      context_.workers,
      [info, pack = std::move(pack), file = to_file ? file_ : nullptr]() mutable {
        std::string packed = pack();
        Part part{.size = packed.size(), .permille = info.permille, .last = info.last};
        if (const auto offset = file ? file->append(packed) : std::nullopt) {
          part.offset = *offset;
        } else {
          part.memory = std::make_shared<const std::string>(std::move(packed));
        }
        return part;
      },
      [weak = weak_from_this(), most_bytes, chunk = added_++, early, spent, to_file,
       packing = std::make_unique<Charge>(budget.packing, most_bytes),
       for_file = std::make_unique<Charge>(budget.packing_for_files, to_file ? most_bytes : 0)](
          std::expected<Part, Error> part) {
        packing->set(0);
        for_file->set(0);
        const auto body = weak.lock();
        if (body) body->packing_bytes_ -= most_bytes;
        if (!body || !body->file_) return;
        if (!part) return body->lose(part.error().what());
        if (to_file) body->disk_full_ = part->memory != nullptr;
        const bool passing = (part->memory || spent) && !early;
        body->store(chunk, std::move(*part), passing);
      });
}

void Body::store(uint64_t chunk, Part part, bool passing) {
  if (passing) passing_.insert(chunk);
  unordered_.emplace(chunk, std::move(part));
  while (auto next = unordered_.extract(ready_)) {
    Part& stored = parts_.insert(parts_.end(), std::move(next))->second;
    stored.bytes_before = std::exchange(ready_bytes_, ready_bytes_ + stored.size);
    (stored.memory ? in_memory_ : in_file_).add(stored.size);
    ready_permille_ = stored.permille;
    complete_ = stored.last;
    ++ready_;
  }
  last_used_ = context_.now();
  if (complete_) {
    spdlog::debug("spooled version {} from floor {}: {} bytes in {} ms", target().version(),
                  floors().lowest(), ready_bytes_, to_millis(last_used_ - started_));
  }
  space_.changed();
}

void Body::cut(std::string_view why) {
  if (!std::exchange(open_, false)) return;
  spdlog::info("a transfer of version {} ends early, and its followers will ask for the rest: {}",
               target().version(), why);
  context_.loop.post([&space = space_] { space.changed(); });
}

void Body::let_go() {
  space_.outworn = std::max(space_.outworn, target().version());
  let_go_ |= open_;
  cut("its version holds too many old pages");
}

void Body::lose(std::string_view why) {
  spdlog::warn("lost a transfer of version {}, and its followers will ask again: {}", target().version(),
               why);
  open_ = ends_ = false;
  ready_ = added_;
  drop_all();
  context_.loop.post([&space = space_] { space.changed(); });
}

std::optional<uint64_t> Body::estimated_bytes() const {
  if (ready_bytes_ == 0) return std::nullopt;
  if (complete_) return ready_bytes_;
  return ready_bytes_ * 1000 / std::clamp(ready_permille_, 1U, 1000U);
}

uint64_t Body::wanted() const {
  uint64_t wanted = 0;
  for (const BookmarkPtr& bookmark : bookmarks_) {
    if (!bookmark->left) wanted = std::max(wanted, bookmark->next + bookmark->ahead);
  }
  return wanted;
}

bool Body::starved() const {
  return std::ranges::any_of(
      bookmarks_, [&](const BookmarkPtr& bookmark) { return !bookmark->left && bookmark->next >= added_; });
}

bool Body::narrow() const {
  return !bookmarks_.empty() && std::ranges::all_of(bookmarks_, &Bookmark::narrow);
}

bool Body::choose_stored_leaves() {
  const bool wanted = floors().lowest() == 0 && transfer_.packing == Packing::kColumns &&
                      !bookmarks_.empty() && std::ranges::all_of(bookmarks_, &Bookmark::wants_stored_leaves);
  has_stored_leaves_ |= wanted;
  return wanted;
}

bool Body::suits_any_link() const {
  constexpr double kExtraOfAStoredLeaf = 2;  // it usually has two to three times the bytes of a packed one
  return stored_permille_ * kExtraOfAStoredLeaf <= 1000 * context_.tuning.costs.most_extra;
}

const Body::Part* Body::part(uint64_t chunk) const {
  const auto found = parts_.find(chunk);
  return found == parts_.end() ? nullptr : &found->second;
}

bool Body::has_or_awaits(uint64_t chunk) const {
  return chunk < ready_ ? parts_.contains(chunk) : open_ || chunk < added_;
}

bool Body::whole() const { return (open_ || ends_) && parts_.size() == ready_; }

std::optional<std::string> Body::read(const Part& part, uint64_t from, size_t size) try {
  if (part.memory) return part.memory->substr(from, size);
  // The loop must not wait for the disk, so what comes next is fetched ahead.
  if (from == 0) file_->prefetch(part.offset + part.size, 2 * part.size);
  return file_->read(part.offset + from, size);
} catch (const Error& error) {
  lose(error.what());
  return std::nullopt;
}

Body::BookmarkPtr Body::add_bookmark(Bookmark bookmark) {
  context_.loop.post([&space = space_] { space.consumed(); });
  return bookmarks_.emplace_back(std::make_shared<Bookmark>(bookmark));
}

void Body::pass(const BookmarkPtr& bookmark, uint64_t chunk) {
  bookmark->needed = chunk + 1;
  last_used_ = context_.now();
  if (complete_ && bookmark->needed == ready_) bookmarks_.remove(bookmark);
  drop_unneeded();
}

void Body::forget_absent(uint64_t follower) {
  bookmarks_.remove_if(
      [&](const BookmarkPtr& bookmark) { return bookmark->left && bookmark->follower == follower; });
}

void Body::review(Duration keep) {
  if (!passing_.empty()) keep = std::min(keep, context_.tuning.drop_limit);
  bookmarks_.remove_if(
      [&](const BookmarkPtr& bookmark) { return bookmark->left && context_.now() - *bookmark->left > keep; });
  drop_unneeded();
}

std::optional<Instant> Body::unused_since() const {
  return bookmarks_.empty() ? std::optional(last_used_) : std::nullopt;
}

// A follower that is killed may have applied chunks that it had yet to put in its inbox.
uint64_t Body::first_kept_for(const Bookmark& bookmark) const {
  const uint64_t chunks = 2 * context_.tuning.window_bytes / context_.tuning.chunk_bytes;
  const bool keeps_more = only_passes() && !space_.budget.spent();
  return bookmark.needed - (keeps_more ? std::min(bookmark.needed, chunks) : 0);
}

// Twice its lead, so that two readers of one speed are not parted by a hiccup.
bool Body::near(const Bookmark& bookmark, uint64_t chunk) const {
  return first_kept_for(bookmark) <= chunk && chunk < bookmark.next + 2 * bookmark.ahead;
}

void Body::drop_unneeded() {
  for (auto chunk = passing_.begin(); chunk != passing_.end() && *chunk < ready_;) {
    const uint64_t index = *chunk++;
    const bool needed =
        std::ranges::any_of(bookmarks_, [&](const BookmarkPtr& bookmark) { return near(*bookmark, index); });
    const bool unsent =
        std::ranges::all_of(bookmarks_, [&](const BookmarkPtr& bookmark) { return bookmark->next <= index; });
    if (!needed && (!unsent || bookmarks_.empty())) drop(parts_.find(index));
  }
  if (bookmarks_.empty()) return;
  const uint64_t needed = first_kept_for(**std::ranges::min_element(bookmarks_, {}, &Bookmark::needed));
  while (!has_room() && !parts_.empty() && parts_.begin()->first < needed) drop(parts_.begin());
}

void Body::drop_sent() {
  if (bookmarks_.empty()) return;
  const uint64_t next = (*std::ranges::min_element(bookmarks_, {}, &Bookmark::next))->next;
  while (!parts_.empty() && parts_.begin()->first < next) drop(parts_.begin());
}

const Body::Bookmark* Body::lone_reader() const {
  return bookmarks_.size() == 1 && !bookmarks_.front()->left ? bookmarks_.front().get() : nullptr;
}

void Body::evict() {
  cut("its link is slow, and others wait for the memory");
  for (const BookmarkPtr& bookmark : bookmarks_) bookmark->evicted = true;
  for (auto next = parts_.begin(); next != parts_.end();) {
    if (const auto part = next++; part->second.memory) drop(part);
  }
  context_.loop.post([&space = space_] { space.changed(); });
}

void Body::shrink(uint64_t bytes) {
  const uint64_t goal = stored_bytes() - std::min(stored_bytes(), bytes);
  for (auto after = parts_.end(); after != parts_.begin() && stored_bytes() > goal;) {
    const auto part = std::prev(after);
    const auto sending = [&](const BookmarkPtr& bookmark) {
      return !bookmark->left && near(*bookmark, part->first);
    };
    if (part->second.memory || std::ranges::any_of(bookmarks_, sending)) {
      after = part;
      continue;
    }
    if (part->first >= wanted()) cut("the disk is needed for other things");
    drop(part);
  }
}

void Body::drop(Parts::iterator part) {
  const Part& dropped = part->second;
  (dropped.memory ? in_memory_ : in_file_).remove(dropped.size);
  if (!dropped.memory && file_) {
    context_.workers.post(
        [file = file_, offset = dropped.offset, size = dropped.size] { file->discard(offset, size); });
  }
  passing_.erase(part->first);
  parts_.erase(part);
}

void Body::drop_all() {
  // Removing a large file can take seconds.
  if (file_ && file_->used()) context_.workers.post([file = std::move(file_)] {});
  file_.reset();
  while (!parts_.empty()) drop(parts_.begin());
  unordered_.clear();
  passing_.clear();
}

}  // namespace tidemark
