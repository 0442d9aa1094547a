// A body that is being built in the data file, with what earlier bodies toward the same end left there.
// It outlasts a crash, a new target and a bad chunk, and frees the pages that later ones supersede.
#pragma once

#include "replica/offer.h"
#include "store/store.h"
#include "transfer/rebuilder.h"

namespace tidemark {

class StagedBody {
 public:
  // Begins, after a checkpoint.
  StagedBody(Store& store, Offer offer);
  // As it was last saved. Throws if it never was.
  explicit StagedBody(Store& store);

  // As in Rebuilder.
  void trust_patches() { rebuilder_.trust_patches(); }
  // Throws as Rebuilder::apply, and kCorrupt if the root is not the signed one.
  void apply(Bytes chunk, SpareThreads threads, std::span<const Outline> coming = {});
  // Saves the progress, if there are more than this many bytes of chunks to lose, or many pages to free.
  void save(uint64_t unsaved_bytes = 0);

  // The next chunk will be the first of this offer, which was encoded with floors().
  void retarget(const Offer& offer);
  // The rest of this body is of no use, so it can go on only as part of another.
  void abandon();
  // Call it after a chunk that did not fit. Returns false if the fault may lie in what is staged.
  bool survive_bad_chunk();
  // Abandons the body, and frees about this many of its last pages. It needs no room on the disk if nothing
  // has been applied since the last save.
  void give_back(uint64_t pages);

  [[nodiscard]] const Offer& offer() const { return offer_; }
  [[nodiscard]] uint64_t chunks() const { return rebuilder_.chunks(); }
  [[nodiscard]] const Draft& draft() const { return staging_; }
  [[nodiscard]] bool saved() const { return unsaved_bytes_ == 0; }
  [[nodiscard]] bool done() const { return rebuilder_.done(); }
  [[nodiscard]] Ref root() const { return rebuilder_.root(); }
  [[nodiscard]] uint64_t pages() const;
  // Whether it has got further than all earlier bodies.
  [[nodiscard]] bool leading() const { return rebuilder_.bodies_ahead() == 0; }
  // Whether earlier bodies' pages take room: it has not reached them, or has passed but not freed them.
  [[nodiscard]] bool holds_earlier_parts() const { return !leading() || has_much_to_free(); }
  // More pages than the parts of any honest targets could come to.
  [[nodiscard]] bool overgrown() const;
  // As Rebuilder::floors, were this body abandoned now.
  [[nodiscard]] Floors floors(const Floors& base, std::span<const Damage> damage = {}) const;

 private:
  StagedBody(Store& store, ByteReader note);
  [[nodiscard]] bool has_much_to_free() const;
  void free_superseded();
  [[nodiscard]] std::string note() const;

  Staging& staging_;
  Offer offer_;
  Rebuilder rebuilder_;
  uint64_t most_pages_;  // of all its targets
  uint64_t unsaved_bytes_ = 0;
  uint64_t superseded_ = 0;  // an estimate, in pages
  bool doubted_ = false;     // a chunk has failed, and no later one has checked all that is staged
};

}  // namespace tidemark
