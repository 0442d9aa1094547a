// Backups, tickets and delta files of a running node: bodies that people carry.
// `workers` runs the reading and packing. Stop it, and drop each Download and Upload, before the replica.
#pragma once

#include "replica/carried/ticket.h"
#include "replica/follower/follower.h"

namespace tidemark {

// A backup or a delta file on its way out. Dropping it lets go of the version that it holds.
class Download {
 public:
  struct Piece {
    std::string bytes;      // about a megabyte at most, unless one value is larger
    uint32_t permille = 0;  // an estimate of the part done
    bool last = false;
  };

  virtual ~Download() = default;
  [[nodiscard]] virtual Version version() const = 0;
  // The definition that it goes by.
  [[nodiscard]] virtual SlicePtr slice() const = 0;
  // One call at a time.
  virtual void next(Done<Piece> done) = 0;
};

// A delta file on its way in. Dropping it before finish() leaves the old version. One call at a time.
class Upload {
 public:
  virtual ~Upload() = default;
  // Takes the file in order, cut anywhere.
  virtual void write(std::string bytes, Done<void> done) = 0;
  // Ends with the version now held.
  virtual void finish(Done<Version> done) = 0;
};

// What a node's files take from its part in the fleet.
struct FileSource {
  Revocations revocations;
  SliceCatalog slices;
  // As Source::seal_slice(). It is called at once, and only for one of `slices`.
  std::function<void(SliceId, Done<SealedPtr>)> seal_slice;
  bool in_doubt = false;  // as in FileLists
};

// Of all that the node holds, or of one slice.
void start_backup(Replica& replica, Executor& workers, FileSource source,
                  Done<std::unique_ptr<Download>> done, std::optional<SliceId> slice = {});
std::string make_ticket(Follower& follower, const Token* signer = nullptr, std::string revocations = {});
// A snapshot, if the ticket's base was abandoned or it has none. The caller has checked the ticket's right.
void start_delta_file(Replica& replica, Executor& workers, const Ticket& ticket, FileSource source,
                      Done<std::unique_ptr<Download>> done);
// Takes a file's version, encoded revocations and definitions, and ends once the node may have the file's
// data.
using TakeLists = std::function<void(Version, std::string, std::vector<std::string>, Done<void>)>;
// The file is kept in `directory`, the follower's own, until it is applied. An encrypted one needs the token.
std::unique_ptr<Upload> accept_delta_file(Follower& follower, Executor& workers, Disk& disk,
                                          const Path& directory, TakeLists take_lists = {},
                                          const Token* token = nullptr);

}  // namespace tidemark
