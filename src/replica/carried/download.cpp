// Backups, tickets and delta files on their way out.
#include <deque>
#include <mutex>

#include "base/attempt.h"
#include "replica/body_header.h"
#include "replica/carried/carried.h"
#include "replica/encrypted_file.h"
#include "replica/file_lists.h"
#include "replica/sliced.h"
#include "transfer/encoder.h"

namespace tidemark {
namespace {

constexpr size_t kChunksAhead = 8;
// A chunk is as large as its largest value.
constexpr size_t kBytesAhead = size_t{8} << 20;
constexpr size_t kBytesOfDefinitions = size_t{512} << 10;  // in one piece
// Unpacking and checking pages takes longer than encoding them.
constexpr size_t kReadingHelpers = 3;

// Encodes a few chunks ahead of its reader, and packs them side by side.
class Export : public std::enable_shared_from_this<Export> {
 public:
  Export(Replica& replica, Executor& workers, const Sealed& target, BodyFileKind kind, const Point& base,
         Floors floors, Bytes lists, const SliceCatalog& slices, Effort effort,
         std::span<const Recipient> recipients)
      : replica_(replica),
        workers_(workers),
        effort_(effort),
        // Only a follower that knows columns asks for encryption. Any release may have to read other files.
        packing_(recipients.empty() ? Packing::kTables : Packing::kColumns),
        encoder_(std::make_unique<Encoder>(tree_of(target), std::move(floors))),
        encrypter_([this](Bytes bytes) { unsent_.append(bytes); }, kind, recipients),
        writer_(encrypter_.sink(), kind,
                BodyHeader{replica.database_key(), {target.position, base}}.encode().append(lists)) {
    for (const auto& [id, definition] : slices.all()) definitions_.push_back(definition);
  }

  void start(Version version) {
    const auto let_go = [weak = weak_from_this()] {
      const auto self = weak.lock();
      if (!self) return;
      self->abort(Error(Code::kExpired,
                        "this version was kept too long, at a cost beyond the budget for old "
                        "versions; try again over a faster link"));
    };
    hold_ = replica_.hold(version, let_go, false);
  }

  void next(Done<Download::Piece> done) {
    Lock lock(mutex_);
    reader_ = std::move(done);
    go_on(lock);
  }

  void abort(const Error& why) {
    Lock lock(mutex_);
    if (!failure_) failure_ = why;
    encoder_.reset();
    hold_.reset();
    go_on(lock);
  }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Slot {
    std::optional<std::string> packed;
    uint32_t permille = 0;
    bool last = false;
    size_t bytes = 0;  // before packing
  };

  // Unlocks.
  void go_on(Lock& lock) {
    std::optional<std::expected<Download::Piece, Error>> answer;
    if (reader_ && failure_) {
      answer = std::unexpected(*failure_);
    } else if (reader_ && !definitions_.empty()) {
      answer = take_definitions();
    } else if (reader_ && !slots_.empty() && slots_.front().packed) {
      answer = take_piece();
    }
    if (encoder_ && slots_.size() < kChunksAhead && bytes_ahead_ < kBytesAhead) {
      workers_.post([self = shared_from_this(), encoder = std::move(encoder_)]() mutable {
        self->encode(std::move(encoder));
      });
    }
    if (!answer) return lock.unlock();
    auto reader = std::exchange(reader_, nullptr);
    lock.unlock();
    reader(std::move(*answer));
  }

  Download::Piece take_definitions() {
    for (; !definitions_.empty() && unsent_.size() < kBytesOfDefinitions; definitions_.pop_back())
      writer_.append(definitions_.back().encode());
    return {std::exchange(unsent_, {})};
  }

  Download::Piece take_piece() {
    const Slot slot = std::move(slots_.front());
    slots_.pop_front();
    bytes_ahead_ -= slot.bytes;
    writer_.append(slot.packed.value_or(""));
    if (slot.last) {
      writer_.finish();
      encrypter_.finish();
      failure_.emplace(Code::kInvalid, "the file has already been sent to its end");
    }
    return {std::exchange(unsent_, {}), slot.permille, slot.last};
  }

  void encode(std::unique_ptr<Encoder> encoder) {
    try {
      const Chunk chunk = encoder->next({&workers_, kReadingHelpers});
      Lock lock(mutex_);
      Slot& slot = slots_.emplace_back(std::nullopt, chunk.permille, chunk.last, chunk.raw.size());
      bytes_ahead_ += slot.bytes;
      if (chunk.last || failure_) {
        encoder.reset();
        hold_.reset();
      }
      encoder_ = std::move(encoder);
      go_on(lock);

      std::string packed = pack(chunk.raw, effort_, packing_);
      lock.lock();
      slot.packed = std::move(packed);
      go_on(lock);
    } catch (const LocalDamage& damage) {
      replica_.suspect(damage.key());
      abort(damage);
    } catch (const Error& error) {
      abort(error);
    }
  }

  Replica& replica_;
  Executor& workers_;
  const Effort effort_;
  const Packing packing_;
  std::mutex mutex_;
  std::shared_ptr<void> hold_;
  std::unique_ptr<Encoder> encoder_;      // null while a worker has it, and at the end
  std::vector<SignedSlice> definitions_;  // that are still to go
  std::deque<Slot> slots_;
  size_t bytes_ahead_ = 0;
  std::string unsent_;
  FileEncrypter encrypter_;
  BodyFileWriter writer_;
  Done<Download::Piece> reader_;
  std::optional<Error> failure_;
};

class ExportDownload final : public Download {
 public:
  ExportDownload(std::shared_ptr<Export> source, Position target)
      : source_(std::move(source)), target_(std::move(target)) {
    source_->start(target_.version());
  }
  ~ExportDownload() override { source_->abort(Error(Code::kInvalid, "the download was dropped")); }

  [[nodiscard]] Version version() const override { return target_.version(); }
  [[nodiscard]] SlicePtr slice() const override { return target_.slice; }
  void next(Done<Piece> done) override { source_->next(std::move(done)); }

 private:
  std::shared_ptr<Export> source_;
  Position target_;
};

// Whether a delta will do, as opposed to a snapshot.
bool proves_base(const Ticket& ticket, const Position& target, const KeyRing& keys) {
  const Want& want = ticket.want;
  if (!want.base) return false;
  const auto refuse = [&](std::string_view why) {
    fail(Code::kInvalid, "the ticket is for version {}, and this node has version {}, {}",
         want.base->version(), target.version(), why);
  };
  const Relation relation = relate(*want.base, target, keys);
  if (relation == Relation::kAbandoned && is_overruled(want.base->header, keys)) return false;
  // An archive keeps both histories.
  if (ticket.archived && (relation == Relation::kForked || relation == Relation::kSuperseding)) return false;
  if (relation == Relation::kAhead || relation == Relation::kSuperseding)
    refuse("so use a node that is ahead");
  if (supersedes(want.base->slice, target.slice)) refuse("with an earlier definition of the slice");
  if (relation == Relation::kForked) refuse("of another history");
  return relation != Relation::kAbandoned;
}

// An archive asks all day, so it must cost the node little.
Effort effort_for(BodyFileKind kind, const Ticket& ticket) {
  if (ticket.archived) return ticket.want.base ? Effort::kNormal : Effort::kFast;
  return kind == BodyFileKind::kBackup ? Effort::kFast : Effort::kBest;
}

Want want_for(const Ticket& ticket, const Position& target, const KeyRing& keys) {
  if (!proves_base(ticket, target, keys)) return Want();
  Want want = ticket.want;
  if (want.base && want.base->header.slice_hash != target.header.slice_hash)
    want.floors = floors_across_slices(*want.base, target, want.floors).value_or(Floors());
  return want;
}

std::unique_ptr<Download> open_export(Replica& replica, Executor& workers, BodyFileKind kind,
                                      const Ticket& asked, const FileSource& source,
                                      const Sealed& target) try {
  const SliceCatalog none;
  const SliceCatalog& slices = target.position.slice ? none : source.slices;
  const std::string lists = FileLists{source.revocations.encode(), slices.all().size(), slices.digest(),
                                      source.in_doubt, replica.keys().list()}
                                .encode();
  const Want want = want_for(asked, target.position, replica.keys());
  // A follower that signs no ticket cannot read them.
  const bool with_lists = kind == BodyFileKind::kBackup || asked.signer ||
                          (asked.archived && (!want.base || asked.archived != sha256({lists})));
  const Point base = want.base ? want.base->point() : Point();
  std::vector<Recipient> recipients;
  if (asked.encrypt) recipients.push_back(Recipient::holder_of(asked.signer.value()));
  return std::make_unique<ExportDownload>(
      std::make_shared<Export>(replica, workers, target, kind, base, want.floors,
                               with_lists ? lists : FileLists{.keys = replica.keys().list()}.encode(),
                               with_lists ? slices : none, effort_for(kind, asked), recipients),
      target.position);
} catch (const LocalDamage& damage) {
  replica.suspect(damage.key());
  throw;
}

void start_export(Replica& replica, Executor& workers, BodyFileKind kind, const Ticket& asked,
                  FileSource source, Done<std::unique_ptr<Download>> done) {
  const SliceId own = replica.options().slice;
  const bool clips = asked.slice != own;
  if (clips && !source.slices.find(asked.slice)) {
    return done(std::unexpected(Error(
        Code::kInvalid, own != kWholeDatabase
                            ? "this node holds only a slice, and the ticket is not for that"
                            : "the ticket's slice has been removed, or this node has not heard of it yet")));
  }
  const auto seal_slice = source.seal_slice;
  auto open = [&replica, &workers, kind, asked, source = std::move(source),
               done = std::move(done)](const std::expected<SealedPtr, Error>& sealed) mutable {
    if (!sealed) return done(std::unexpected(sealed.error()));
    done(attempt([&] { return open_export(replica, workers, kind, asked, source, **sealed); }));
  };
  if (!clips) return replica.seal_current(std::move(open));
  // Clipping reads the disk.
  seal_slice(asked.slice, [&workers, open = std::move(open)](std::expected<SealedPtr, Error> sealed) mutable {
    workers.post([open = std::move(open), sealed = std::move(sealed)]() mutable { open(sealed); });
  });
}

}  // namespace

void start_backup(Replica& replica, Executor& workers, FileSource source,
                  Done<std::unique_ptr<Download>> done, std::optional<SliceId> slice) {
  start_export(replica, workers, BodyFileKind::kBackup,
               {.want = Want(), .slice = slice.value_or(replica.options().slice)}, std::move(source),
               std::move(done));
}

void start_delta_file(Replica& replica, Executor& workers, const Ticket& ticket, FileSource source,
                      Done<std::unique_ptr<Download>> done) {
  start_export(replica, workers, BodyFileKind::kDelta, ticket, std::move(source), std::move(done));
}

std::string make_ticket(Follower& follower, const Token* signer, std::string revocations) {
  Want want;
  if (const SealedPtr held = follower.newest()) {
    want.base = held->position;
    want.floors = floors_of(held->position.version(), follower.damage());
  }
  return Ticket{
      .want = want, .slice = follower.options().slice, .revocations = std::move(revocations), .encrypt = true}
      .encode(database_id_of(follower.database_key()), signer);
}

}  // namespace tidemark
