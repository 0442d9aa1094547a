#include "replica/follower/staged_body.h"

#include "replica/logged_step.h"
#include "replica/sliced.h"

namespace tidemark {
namespace {

// Freeing reads every staged interior page, so it waits until this part of the pages may be superseded.
constexpr uint64_t kSupersededShare = 16;

}  // namespace

StagedBody::StagedBody(Store& store, Offer offer)
    : staging_(store.stager().stage()),
      offer_(std::move(offer)),
      rebuilder_(staging_),
      most_pages_(offer_.target.header.most_pages) {}

StagedBody::StagedBody(Store& store) : StagedBody(store, ByteReader(store.stager().stage().progress())) {}

StagedBody::StagedBody(Store& store, ByteReader note)
    : staging_(store.stager().stage()),
      offer_(Offer::decode(note)),
      rebuilder_(staging_, note.rest()),
      most_pages_(std::max(offer_.target.header.most_pages, pages())),
      superseded_(leading() ? 0 : pages() / kSupersededShare) {}

uint64_t StagedBody::pages() const { return staging_.staged_bytes() / staging_.pages().geometry().page_size; }

bool StagedBody::overgrown() const { return pages() > 2 * most_pages_; }

bool StagedBody::has_much_to_free() const { return superseded_ > pages() / kSupersededShare; }

void StagedBody::apply(Bytes chunk, SpareThreads threads, std::span<const Outline> coming) {
  const uint64_t before = pages();
  const size_t ahead = rebuilder_.bodies_ahead();
  try {
    rebuilder_.read_ahead(chunk, coming, threads.executor);
    rebuilder_.apply(chunk, threads,
                     [&](const Ref& root) { require_signed_root(root, offer_.target.header); });
  } catch (const Error&) {
    superseded_ += pages() - before;
    throw;
  }
  unsaved_bytes_ += chunk.size();
  if (leading() && !rebuilder_.done()) doubted_ = false;
  // A chunk that deletes makes few pages, and can supersede any number.
  if (ahead > 0) superseded_ += leading() ? pages() : 1 + pages() - before;
}

void StagedBody::save(uint64_t unsaved_bytes) try {
  if (has_much_to_free()) {
    free_superseded();
    if (const auto moved = staging_.compact(rebuilder_.roots())) {
      rebuilder_.move_roots(*moved);
      free_superseded();
    }
  } else if (unsaved_bytes_ > unsaved_bytes) {
    staging_.save(note());
    unsaved_bytes_ = 0;
  }
} catch (const Error& error) {
  // A staged page is bad, and not the chunk, so the next body would meet it too.
  if (error.code() == Code::kCorrupt) throw LocalDamage({}, error.what());
  throw;
}

void StagedBody::free_superseded() {
  rebuilder_.drop_passed();
  staging_.save_only(rebuilder_.roots(), note());
  superseded_ = unsaved_bytes_ = 0;
}

std::string StagedBody::note() const {
  std::string note;
  offer_.encode(note);
  return note + rebuilder_.save();
}

void StagedBody::retarget(const Offer& offer) {
  abandon();
  rebuilder_.disuse(ranges_unlike(offer_.target, offer.target));
  offer_ = offer;
  most_pages_ = std::max(most_pages_, offer.target.header.most_pages);
}

void StagedBody::abandon() {
  rebuilder_.abandon_body(offer_.target.version());
  offer_.body_id = kNoBodyId;
}

bool StagedBody::survive_bad_chunk() {
  abandon();
  return !std::exchange(doubted_, true) && !leading();
}

void StagedBody::give_back(uint64_t pages) {
  abandon();
  rebuilder_.drop_last(pages, offer_.base.version);
  free_superseded();
}

Floors StagedBody::floors(const Floors& base, std::span<const Damage> damage) const {
  return rebuilder_.floors_if_abandoned(offer_.target.version(), base, damage);
}

}  // namespace tidemark
