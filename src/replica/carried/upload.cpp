// A delta file on its way in. It is kept whole first, so that a slow sender never holds up the network's
// steps.
#include "base/attempt.h"
#include "replica/body_header.h"
#include "replica/carried/carried.h"
#include "replica/encrypted_file.h"
#include "replica/file_lists.h"
#include "replica/node_files.h"
#include "transfer/chunk.h"

namespace tidemark {
namespace {

std::expected<Version, Error> result_of(const Outcome& outcome, Version held) {
  const auto refusal = [&](Code code, std::string_view remedy) {
    return std::unexpected(
        Error(code, fmt::format("the delta file was refused: {}; {}", outcome.reason, remedy)));
  };
  switch (outcome.verdict) {
    case Verdict::kApplied:
    case Verdict::kDuplicate:
      return held;
    case Verdict::kNoSpace:
      return refusal(Code::kNoSpace, "free some room, and apply it again");
    case Verdict::kFailed:
      return refusal(Code::kIo, "check the disk");
    case Verdict::kBadBody:
    case Verdict::kLocalDamage:
      return refusal(Code::kCorrupt, "make a new ticket, and a new file from it");
    default:
      return refusal(Code::kInvalid, "make a new ticket, and a new file from it");
  }
}

// One call or task at a time works on it.
class Import : public std::enable_shared_from_this<Import> {
 public:
  Import(Follower& follower, Executor& workers, Disk& disk, Path path, TakeLists take_lists,
         const Token* token)
      : follower_(follower),
        workers_(workers),
        disk_(disk),
        path_(std::move(path)),
        take_lists_(std::move(take_lists)) {
    if (token != nullptr) keys_.push_back(FileKey::of(*token));
  }

  void write(std::string bytes, Done<void> done) {
    workers_.post([self = shared_from_this(), bytes = std::move(bytes), done = std::move(done)]() mutable {
      done(attempt([&] {
        self->file().write(self->size_, bytes);
        self->size_ += bytes.size();
      }));
    });
  }

  void finish(Done<Version> done) {
    done_ = std::move(done);
    workers_.post([self = shared_from_this()] { self->begin(); });
  }

 private:
  // It loses its name at once, so that neither a crash nor a dropped upload leaves it behind.
  File& file() {
    if (!file_) {
      auto file = disk_.open(path_, Open::kCreate);
      if (!file->try_lock()) fail(Code::kInvalid, "another delta file is arriving; try again");
      disk_.remove(path_);
      file->truncate(0);
      file_ = std::move(file);
    }
    return *file_;
  }

  BodyFileReader read_from_start() try {
    return decrypted({source_from(file()), BodyFileKind::kDelta, BodyFileFormat::kEncrypted}, keys_);
  } catch (const WrongKey&) {
    fail(Code::kInvalid,
         "the delta file is encrypted to another token than this follower's; make a new ticket, and a new "
         "file from it");
  }

  void begin() try {
    for (BodyFileReader check = read_from_start(); check.next();) {
    }
    reader_ = std::make_unique<BodyFileReader>(read_from_start());
    ByteReader fields(reader_->header());
    offer_ = std::make_shared<const Offer>(BodyHeader::decode(fields).offer);
    FileLists lists = FileLists::decode(fields.rest());
    if (lists.keys && follower_.keys().lacks(lists.keys)) follower_.learn_keys(lists.keys);
    std::vector<std::string> definitions;
    while (definitions.size() < lists.slices) {
      auto definition = reader_->next();
      if (!definition) fail(Code::kCorrupt, "the delta file ends before its slices do");
      definitions.push_back(std::move(*definition));
    }
    turn_ = follower_.reserve_for_file();
    if (!turn_) fail(Code::kInvalid, "another delta file is being applied; wait for it to end");
    if (!take_lists_ || lists.revocations.empty() || !offer_->target.authentic(follower_.keys()) ||
        slice_id_of(offer_->target.slice) != follower_.options().slice)
      return feed();
    // First, or this node could pass the data on to a token that they revoke.
    take_lists_(offer_->target.version(), std::move(lists.revocations), std::move(definitions),
                [self = shared_from_this()](const std::expected<void, Error>& taken) {
                  if (!taken) return self->end(std::unexpected(taken.error()));
                  self->workers_.post([self] { self->feed(); });
                });
  } catch (const Error& error) {
    end(std::unexpected(error));
  }

  void feed() {
    std::string chunk;
    try {
      const auto packed = reader_->next();
      if (!packed) fail(Code::kCorrupt, "the delta file ends before its root");
      chunk = unpack(*packed);
    } catch (const Error& error) {
      return end(std::unexpected(error));
    }
    const auto heard = [self = shared_from_this()](const Outcome& outcome) {
      if (outcome.verdict == Verdict::kTaken) return self->workers_.post([self] { self->feed(); });
      self->end(result_of(outcome, self->follower_.progress().held.version));
    };
    follower_.receive(offer_, chunks_++, {std::move(chunk)}, heard, Channel::kFile);
  }

  void end(std::expected<Version, Error> result) {
    turn_.reset();
    std::exchange(done_, nullptr)(std::move(result));
  }

  Follower& follower_;
  Executor& workers_;
  Disk& disk_;
  Path path_;
  const TakeLists take_lists_;
  std::vector<FileKey> keys_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  std::unique_ptr<BodyFileReader> reader_;
  OfferPtr offer_;
  uint64_t chunks_ = 0;
  std::shared_ptr<void> turn_;
  Done<Version> done_;
};

class ImportUpload final : public Upload {
 public:
  explicit ImportUpload(std::shared_ptr<Import> import) : import_(std::move(import)) {}
  void write(std::string bytes, Done<void> done) override {
    import_->write(std::move(bytes), std::move(done));
  }
  void finish(Done<Version> done) override { import_->finish(std::move(done)); }

 private:
  std::shared_ptr<Import> import_;
};

}  // namespace

std::unique_ptr<Upload> accept_delta_file(Follower& follower, Executor& workers, Disk& disk,
                                          const Path& directory, TakeLists take_lists, const Token* token) {
  return std::make_unique<ImportUpload>(std::make_shared<Import>(
      follower, workers, disk, directory / kIncomingFile, std::move(take_lists), token));
}

}  // namespace tidemark
