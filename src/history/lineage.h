// A database's history, as the list of its epochs. Every start of a primary opens one with a random id.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/hash.h"
#include "page/ref.h"

namespace tidemark {

// Names one state of a database: a version, and the epoch that made it. Version 0 is no state at all.
struct Point {
  uint64_t epoch = 0;
  Version version = 0;

  [[nodiscard]] bool none() const { return version == 0; }
  bool operator==(const Point&) const = default;
};

struct Epoch {
  // The id of an epoch whose versions name no state, because commits that were lost may have had them.
  static constexpr uint64_t kSkipped = 0;

  uint64_t id = 0;
  Version after = 0;  // the last version kept from the epochs before
  Version first = 0;  // its own first version

  // A restore or promotion: the versions between the two are abandoned.
  [[nodiscard]] bool jumps() const { return first != after + 1; }
  bool operator==(const Epoch&) const = default;
};

// Whether a restore or promotion made it, as far as the point alone tells.
bool is_a_jump(const Point& point);

class Lineage;

// The restores and promotions that a new one knows of. It abandons no commit that followed any other.
class KnownJumps {
 public:
  // Those that it took, and those that they knew of.
  void add(const Lineage& lineage) { add(lineage, kVersionLimit); }
  // The same, but it is known that no commit has followed those that it took after that version.
  void add(const Lineage& lineage, Version last_commit);
  // The one that this point follows, as far as the point alone tells.
  void add(const Point& point);

 private:
  friend class Lineage;
  std::set<uint64_t> names_{0};  // 0 stands for the history before any jump
};

// Immutable. The last epoch has no end: whoever holds a lineage also knows how far it goes.
class Lineage {
 public:
  Lineage() = default;

  // With one more epoch. Any that made no version up to `epoch.after` is left out.
  // Throws Error(kCorrupt) if it does not fit.
  [[nodiscard]] Lineage with(const Epoch& epoch) const;
  // With the epoch of a primary that starts at version `last`, and skips those up to `spent`.
  [[nodiscard]] Lineage with_run(uint64_t random, Version last, Version spent) const;
  // With a restore or promotion that keeps the versions up to `last`. It goes to `fresh`, or a little
  // further.
  [[nodiscard]] Lineage with_jump(uint64_t random, Version last, Version fresh,
                                  const KnownJumps& known) const;
  // The id for a later epoch of this history, before which there may be another skip.
  [[nodiscard]] uint64_t next_id(uint64_t random, bool skips) const;
  // The id for any other new epoch.
  static uint64_t plain_id(uint64_t random);
  // The epochs that made the versions up to this one. A signed header names these, so that it depends on
  // its state alone.
  [[nodiscard]] Lineage up_to(Version version) const;

  // None for an abandoned or skipped version.
  [[nodiscard]] Point point_at(Version version) const;
  [[nodiscard]] bool contains(const Point& point) const;
  // Whether a restore or promotion dropped this version on purpose: it is not on this history, and is
  // below the latest jump, or was skipped to from before it. Of two jumps that knew nothing of each other,
  // neither abandons the other's commits, and the first commit after one abandons the other's empty version.
  [[nodiscard]] bool abandons(const Point& point) const;
  // The version that the latest restore or promotion up to that one jumped to, or 0.
  [[nodiscard]] Version latest_jump(Version up_to = kVersionLimit) const;
  // The first version that the latest skip left out, or 0.
  [[nodiscard]] Version latest_skip() const;
  // The point whose records that one has: itself, unless a jump made it.
  [[nodiscard]] Point before_jumps(Point point) const;
  // The version that the skips right after this one lead to, which has the same records; or this one.
  [[nodiscard]] Version past_skips(Version version) const;
  [[nodiscard]] const std::vector<Epoch>& epochs() const { return epochs_; }
  // Of the epochs that made versions.
  [[nodiscard]] std::vector<uint64_t> ids() const;
  [[nodiscard]] const Digest& hash() const { return hash_; }

  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static Lineage decode(ByteReader& reader);

 private:
  explicit Lineage(std::vector<Epoch> epochs);

  std::vector<Epoch> epochs_;
  Digest hash_{};
};

}  // namespace tidemark
