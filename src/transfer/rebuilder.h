// Builds a target's pages in a draft from a body's chunks, which may come from anyone. Only the caller's
// comparison of hash_of(root()) with a signed hash proves the result. One thread at a time uses a rebuilder.
#pragma once

#include <memory>

#include "io/spare_threads.h"
#include "store/damage.h"
#include "store/draft.h"
#include "transfer/chunk.h"
#include "transfer/floors.h"

namespace tidemark {

class Rebuilder {
 public:
  // `saved` is empty, or what save() gave for this same Staging. The draft outlives the rebuilder.
  explicit Rebuilder(Draft& draft, Bytes saved = {});
  // For a body whose base is this finished tree of the draft's.
  Rebuilder(Draft& draft, const Ref& base);
  ~Rebuilder();

  // Takes the next raw chunk. If it throws, the rebuilder is as it was, so a chunk can be tried again:
  //   LocalDamage      a page held here is bad; ask again with floor 0 on DamageFinder::list()
  //   Error(kCorrupt)  the chunk is malformed, out of order, or does not fit what is held here
  //   other Errors     come from the draft, such as kNoSpace
  // `check_root` sees the root that the last chunk makes, and may throw too.
  void apply(Bytes raw, SpareThreads threads = {}, const std::function<void(const Ref&)>& check_root = {});
  // The same for a step's chunk, with leaf patches: see transfer/leaf_patches.h. It reads no leaf that has a
  // `given` one. With none given it returns those that it has made, for the log. It makes none if the draft
  // does not want them, or with threads.
  std::string apply_patched(Bytes raw, Bytes given, SpareThreads threads = {});

  // Just before apply(), for a long body. It asks the disk for the held pages of this chunk, and then, on the
  // executor, for those of the chunks that are coming. Throws Error(kCorrupt).
  void read_ahead(Bytes raw, std::span<const Outline> coming, Executor* executor);

  // Leaves out each chunk's check, which hashes its pages, for a body that counts only whole.
  void check_only_the_root();
  // The patched leaves of a blind delta are then neither read nor checked. So the primary must have signed
  // each chunk that has any.
  void trust_patches();

  // The number of chunks applied, which is the index of the next.
  [[nodiscard]] uint64_t chunks() const;
  [[nodiscard]] bool done() const;
  // Once done().
  [[nodiscard]] Ref root() const;

  // The state between chunks, to be kept with Staging::save. Usually a few KB.
  [[nodiscard]] std::string save() const;

  // Gives up the present body, whose target is version `target`, and expects chunk 0 of another.
  // What has been built stays, as pages that the next body can copy. That body's target must be `target` or
  // descend from it; otherwise discard the staging. Does nothing if no chunk has been applied.
  void abandon_body(Version target);
  // Right after that, if the next target has other pages there, whatever their births. They ascend.
  void disuse(std::span<const KeyRange> ranges);
  // The floors to ask for: `base`, raised over the keys that abandoned bodies built. `base` is the version
  // of the draft's base, or 0 if that is no ancestor of the target, with 0 on damaged ranges. Those
  // are raised only if they are in `damage`.
  [[nodiscard]] Floors floors(const Floors& base, std::span<const Damage> damage = {}) const;
  // Likewise, were the present body abandoned now.
  [[nodiscard]] Floors floors_if_abandoned(Version target, const Floors& base,
                                           std::span<const Damage> damage = {}) const;

  // How many abandoned bodies have pages beyond those that the present one has finished.
  [[nodiscard]] size_t bodies_ahead() const;
  // Lets go of what they built on the keys that it has passed. It must have been encoded with floors().
  void drop_passed();
  // Right after abandon_body(): lets go of about this many pages, at the highest keys. `base` is as above.
  void drop_last(uint64_t pages, Version base);
  // The pages that it still needs, for Staging::save_only.
  [[nodiscard]] std::vector<Ref> roots() const;
  // Takes the same pages at other places, in the order of roots().
  void move_roots(std::span<const Ref> roots);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidemark
