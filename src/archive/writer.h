// The one writer of an archive. A file gets its name only once it is whole and durable, and never changes
// after that. One thread calls it, but for receive(), which may run beside the rest and beside itself.
#pragma once

#include <mutex>

#include "archive/directory.h"

namespace tidemark::archive {

// One file to ask a node for.
struct Order {
  PointId id = 0;
  Note note;
  std::optional<Position> parent;
  std::optional<Position> newest;
  bool is_large = false;  // a base or a merged delta, while a small one could be had

  [[nodiscard]] std::string ticket(const DatabaseId& database) const;
};

struct Delivery {
  enum class Kind : uint8_t { kPoint, kUnchanged, kOtherHistory, kOutOfTurn };
  Kind kind;
  ArchivePoint point;  // only its position, unless it is a kPoint
};

class Writer {
 public:
  // Throws kInvalid if the directory has another writer, or is a node's, or if it is encrypted and there are
  // no recipients.
  Writer(Environment environment, Path directory, std::chrono::milliseconds keep,
         std::vector<Recipient> recipients = {});

  [[nodiscard]] const Points& points() const { return points_; }
  // The files on which the next points will be built.
  [[nodiscard]] std::vector<FileName> files_in_use() const;
  void note_problem(PointId id, const std::string& problem);

  // The next file of the plan.
  Order plan();
  // A small delta, for while a large file is on its way. The plan does not build on it.
  Order stopgap();
  // Stores the node's answer to the order's ticket. `restore_id` is the node's, if it is the primary.
  [[nodiscard]] Delivery receive(const Order& order, const ByteSource& answer,
                                 std::optional<uint64_t> restore_id = {}) const;
  void add(const Delivery& delivery, bool planned);

  // Not while an order is open, whose parent might go. Points age only as later ones arrive, unless the
  // disk has no room for those.
  void drop_expired(bool is_full = false);
  void remove_unfinished() const;

 private:
  void require_lock() const;
  [[nodiscard]] bool has_our_recipients(PointId id) const;
  Order order_from(PointId parent);
  [[nodiscard]] bool was_put_back(const Position& target, const Position& newest,
                                  std::optional<uint64_t> restore_id) const;
  [[nodiscard]] bool take_turn(PointId id, const Position& target) const;
  void give_up_turn(PointId id) const;
  [[nodiscard]] Delivery store(const Order& order, BodyFileReader& answer, const FileName& name,
                               const Path& partial) const;

  Disk& disk_;
  Clock& clock_;
  const Path directory_;
  const std::chrono::milliseconds keep_;
  const std::vector<Recipient> recipients_;
  std::unique_ptr<File> lock_;
  Points points_;
  PointId head_ = 0;
  bool head_was_passed_ = false;  // by a stopgap
  PointId last_id_ = 0;
  Instant origin_;  // of ids
  mutable std::mutex turns_mutex_;
  mutable std::map<PointId, Position> turns_;  // of the files begun since no order was open
  mutable std::map<Version, uint64_t>
      restore_ids_;  // that primaries first had, by their history's latest jump
};

}  // namespace tidemark::archive
