#include "archive/writer.h"

#include <spdlog/spdlog.h>

#include "archive/plan.h"
#include "base/attempt.h"
#include "replica/carried/ticket.h"
#include "store/store.h"
#include "transfer/chunk.h"

namespace tidemark::archive {
namespace {

constexpr std::string_view kUnfinished = ".partial";

bool is_older(const Position& target, const Position& other) {
  const Relation relation = relate(other, target);
  return relation == Relation::kAhead || relation == Relation::kSuperseding;
}

// A node that is behind could still supply a base, or a delta from an early point.
void require_no_older(const Position& target, const Position& newest, bool was_put_back) {
  if (relate(newest, target) == Relation::kOtherDatabase)
    fail(Code::kInvalid, "the node's file is of another database");
  if (is_older(target, newest) && !was_put_back)
    fail(Code::kLoading, "the node has version {}, which is behind the archive's {}", target.version(),
         newest.version());
}

// What the writer must be able to read of its own file. An empty list stands for any that the file has.
std::string label_of(const BodyHeader& header, const FileLists& lists) {
  return header.encode() +
         FileLists{.revocations = lists.revocations.empty() ? "" : Revocations().encode(), .keys = lists.keys}
             .encode();
}

}  // namespace

std::string Order::ticket(const DatabaseId& database) const {
  return Ticket{{parent, Floors(note.parent.version)}, note.lists}.encode(database);
}

Writer::Writer(Environment environment, Path directory, std::chrono::milliseconds keep,
               std::vector<Recipient> recipients)
    : disk_(environment.disk),
      clock_(environment.clock),
      directory_(std::move(directory)),
      keep_(keep),
      recipients_(std::move(recipients)) {
  disk_.make_directory(directory_);
  if (store_exists(disk_, directory_))
    fail(Code::kInvalid, "{} holds a node's data; give the archive a directory of its own",
         directory_.string());
  lock_ = disk_.open(directory_ / kLockFile, Open::kCreate);
  if (!lock_->try_lock())
    fail(Code::kInvalid, "another 'tidemark archive' is writing {}", directory_.string());
  remove_unfinished();
  points_ = read_points(disk_, directory_);
  if (const ArchivePoint* newest = last_readable(points_);
      newest != nullptr && !newest->recipients.empty() && recipients_.empty()) {
    fail(Code::kInvalid, "{} is encrypted; give --encrypt-to, or another directory for a plain archive",
         directory_.string());
  }
  for (const auto& [id, point] : points_) {
    if (!point.problem.empty()) spdlog::error("{}", point.problem);
    head_ = last_id_ = id;
  }
  origin_ = clock_.now() - std::chrono::milliseconds(last_id_);
}

void Writer::remove_unfinished() const {
  for (const Path name : disk_.list(directory_)) {
    if (name.extension() == kUnfinished && FileName::parse(name.stem().string()))
      disk_.remove(directory_ / name);
  }
}

std::vector<FileName> Writer::files_in_use() const {
  std::vector<FileName> names;
  for (const FileName* name : chain_of(points_, head_)) names.push_back(*name);
  return names;
}

void Writer::note_problem(PointId id, const std::string& problem) {
  const auto found = points_.find(id);
  if (found == points_.end() || !found->second.problem.empty()) return;
  spdlog::error("{}. New points will not need it", problem);
  found->second.problem = problem;
}

// A disk that is mounted over the directory brings other points, and a lock that nobody holds.
void Writer::require_lock() const {
  const Path path = directory_ / kLockFile;
  if (!disk_.exists(path)) fail(Code::kIo, "{} is gone, so the archive is no longer locked", path.string());
  if (disk_.open(path, Open::kExisting)->try_lock())
    fail(Code::kIo, "{} is now another directory, as after a mount; start again", directory_.string());
}

Order Writer::plan() {
  require_lock();
  for (const FileName& name : files_in_use()) {
    if (const Path path = directory_ / name.text(); !disk_.exists(path))
      note_problem(name.id, fmt::format("{} is missing", path.string()));
  }
  Order order = order_from(choose_parent(points_, head_));
  order.is_large =
      order.note.parent.id != head_ && obstacle_to(points_, head_).empty() && has_our_recipients(head_);
  return order;
}

Order Writer::stopgap() {
  const ArchivePoint* whole = last_whole(points_);
  return order_from(whole != nullptr ? whole->id : 0);
}

bool Writer::has_our_recipients(PointId id) const {
  std::set<KeyId> ours;
  for (const Recipient& recipient : recipients_) ours.insert(recipient.id());
  return id == 0 || points_.at(id).recipients == ours;
}

Order Writer::order_from(PointId parent) {
  // Other keys take a new base, so that any one key of a point opens all that it needs.
  if (!has_our_recipients(parent)) parent = 0;
  last_id_ = std::max<PointId>(last_id_ + 1,
                               std::chrono::floor<std::chrono::milliseconds>(clock_.now() - origin_).count());
  Order order{.id = last_id_, .note = {.complete_from = kept_whole_from(last_id_, keep_)}};
  if (const ArchivePoint* newest = last_readable(points_)) {
    order.newest = newest->position;
    order.note.previous = *static_cast<const FileName*>(newest);
    const bool was_full = disk_.exists(directory_ / newest->text().append(kFullMark));
    order.note.complete_from =
        std::max(order.note.complete_from, was_full ? newest->id : newest->complete_from);
  }
  if (parent != 0) {
    const ArchivePoint& point = points_.at(parent);
    order.parent = point.position;
    order.note.parent = static_cast<const FileName&>(point);
    order.note.lists = point.lists;
  }
  return order;
}

Delivery Writer::receive(const Order& order, const ByteSource& answer,
                         std::optional<uint64_t> restore_id) const {
  BodyFileReader reader(answer, BodyFileKind::kDelta);
  ByteReader fields(reader.header());
  const Offer offer = BodyHeader::decode(fields).offer;
  if (offer.target.slice) fail(Code::kInvalid, "the node holds only a slice");
  if (order.newest)
    require_no_older(offer.target, *order.newest, was_put_back(offer.target, *order.newest, restore_id));
  if (restore_id) {
    const std::lock_guard lock(turns_mutex_);
    restore_ids_.try_emplace(offer.target.lineage->latest_jump(), *restore_id);
  }
  if (order.parent && offer.base != order.parent->point())
    return {Delivery::Kind::kOtherHistory, {{}, {}, offer.target}};
  if (!take_turn(order.id, offer.target)) return {Delivery::Kind::kOutOfTurn, {{}, {}, offer.target}};

  const FileName name{order.id, offer.target.version(), !order.parent};
  const Path partial = directory_ / name.text().append(kUnfinished);
  try {
    return store(order, reader, name, partial);
  } catch (const Error&) {
    disk_.remove(partial);
    // A failed sync may have left it, and it would outlast its parent.
    disk_.remove(directory_ / name.text());
    give_up_turn(order.id);
    throw;
  }
}

// A restore can be taken back by vouching for an earlier copy. That primary then has a restore id from after
// the jump, and a replaced one that merely restarts does not. Both count time, but an id has a random part,
// so one that is close must also differ from the id that this history had.
bool Writer::was_put_back(const Position& target, const Position& newest,
                          std::optional<uint64_t> restore_id) const {
  constexpr uint64_t kSurelyLaterMicros = 60'000'000;
  const Version jump = newest.lineage->latest_jump();
  if (!restore_id || target.version() <= newest.version() || *restore_id <= jump) return false;
  const std::lock_guard lock(turns_mutex_);
  const auto earlier = restore_ids_.find(target.lineage->latest_jump());
  return earlier != restore_ids_.end() ? earlier->second != *restore_id
                                       : *restore_id > jump + kSurelyLaterMicros;
}

// Readers take the order of ids for that of history, but a node need not answer two open orders in turn.
bool Writer::take_turn(PointId id, const Position& target) const {
  const std::lock_guard lock(turns_mutex_);
  for (const auto& [other, position] : turns_) {
    if (other < id ? is_older(target, position) : is_older(position, target)) return false;
  }
  turns_.emplace(id, target);
  return true;
}

void Writer::give_up_turn(PointId id) const {
  const std::lock_guard lock(turns_mutex_);
  turns_.erase(id);
}

Delivery Writer::store(const Order& order, BodyFileReader& answer, const FileName& name,
                       const Path& partial) const {
  const BodyFileKind kind = name.is_base ? BodyFileKind::kBackup : BodyFileKind::kDelta;
  const auto file = disk_.open(partial, Open::kCreate);
  ByteReader fields(answer.header());
  const BodyHeader header = BodyHeader::decode(fields);
  const FileLists lists = FileLists::decode(fields.rest());
  Note note = order.note;
  if (!lists.revocations.empty()) note.lists = sha256({lists.encode()});

  FileEncrypter encrypter(sink_into(*file), kind, recipients_, label_of(header, lists));
  BodyFileWriter writer(encrypter.sink(), kind, answer.header());
  for (uint64_t records = 0; const auto record = answer.next(); ++records) {
    if (records >= lists.slices) note.pages += describe_chunk(*record).pages;
    writer.append(*record);
    // Or all of it would reach the disk at once, ahead of the log of a node that shares it.
    file->begin_sync();
  }
  writer.finish();
  encrypter.finish();

  SignedFile written(disk_, partial, kind, SignedFile::kLabelOnly);
  written.check([](uint64_t /*read*/) {});
  note.leaves_history = order.newest && !written.target().includes(order.newest->point());
  if (order.parent && written.target().point() == order.parent->point() && note.lists == order.note.lists) {
    disk_.remove(partial);
    give_up_turn(order.id);
    return {Delivery::Kind::kUnchanged, {{}, {}, written.target()}};
  }
  recipients_.empty() ? writer.append(note.encode()) : encrypter.append_trailer(note.encode());
  file->sync();
  require_lock();
  disk_.rename(partial, directory_ / name.text());
  disk_.sync_directory(directory_);
  return {Delivery::Kind::kPoint,
          {name,
           note,
           written.target(),
           file->size(),
           !written.revocations().empty(),
           {},
           {},
           written.recipients()}};
}

void Writer::add(const Delivery& delivery, bool planned) {
  const ArchivePoint& point = delivery.point;
  if (delivery.kind == Delivery::Kind::kPoint) {
    points_.emplace(point.id, point);
    if (planned) head_ = point.id;
    head_was_passed_ = points_.rbegin()->first != head_;
  } else if (delivery.kind == Delivery::Kind::kOtherHistory && planned) {
    const ArchivePoint* shared = last_whole(points_, &point.position);
    head_ = shared != nullptr && shared->id != head_ ? shared->id : 0;
    head_was_passed_ = false;
  }
}

void Writer::drop_expired(bool is_full) {
  turns_.clear();
  // The newest file tells readers which points to expect, perhaps by an earlier and longer `keep`.
  const ArchivePoint* newest = last_readable(points_);
  const std::chrono::milliseconds promised(
      newest != nullptr && !is_full ? newest->id - newest->shift - newest->complete_from : 0);
  // The newest point stays with all that it needs. If there is no room to build on a large file that small
  // deltas have passed, that file must be free to expire instead.
  if (const ArchivePoint* whole = last_whole(points_);
      is_full && head_was_passed_ && whole != nullptr &&
      last_id_ - whole->id > static_cast<PointId>(keep_.count())) {
    head_ = whole->id;
    head_was_passed_ = false;
  }
  const auto drops = choose_drops(points_, head_, std::max(keep_, promised), is_full ? last_id_ : 0);
  for (const PointId id : drops) {
    disk_.remove(directory_ / points_.at(id).text());
    disk_.remove(directory_ / points_.at(id).text().append(kFullMark));
    points_.erase(id);
  }
  if (is_full && !drops.empty() && newest != nullptr)
    std::ignore =
        attempt([&] { return disk_.open(directory_ / newest->text().append(kFullMark), Open::kCreate); });
}

}  // namespace tidemark::archive
