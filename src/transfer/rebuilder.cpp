#include "transfer/rebuilder.h"

#include <ranges>

#include "transfer/chunk_builder.h"

namespace tidemark {

// Between chunks the state is kept only in its saved form, so a chunk that fails changes nothing.
class Rebuilder::Impl {
 public:
  Impl(Draft& into, Bytes note) : draft(into) {
    const RebuildState state = RebuildState::load(note);
    if (!state.can_be_resumed()) fail(Code::kCorrupt, "a saved transfer is malformed");
    keep(state);
  }

  void keep(const RebuildState& state) {
    chunks = state.chunks;
    root = state.done ? std::optional(state.open.at(0).cells.at(0).ref) : std::nullopt;
    saved = state.save();
  }

  Draft& draft;
  std::string saved;
  uint64_t chunks = 0;
  std::optional<Ref> root;
};

Rebuilder::Rebuilder(Draft& draft, Bytes saved) : impl_(std::make_unique<Impl>(draft, saved)) {}
Rebuilder::~Rebuilder() = default;

void Rebuilder::apply(Bytes raw, SpareThreads threads) {
  const ChunkParts chunk = ChunkParts::split(raw);
  RebuildState state = RebuildState::load(impl_->saved);
  ChunkBuilder::run(impl_->draft, state, chunk, threads);
  impl_->keep(state);
}

uint64_t Rebuilder::chunks() const { return impl_->chunks; }
bool Rebuilder::done() const { return impl_->root.has_value(); }
std::string Rebuilder::save() const { return impl_->saved; }

Ref Rebuilder::root() const {
  TIDEMARK_CHECK(impl_->root.has_value());
  return *impl_->root;
}

void Rebuilder::abandon_body(Version target) {
  RebuildState state = RebuildState::load(impl_->saved);
  state.abandon(target);
  impl_->keep(state);
}

Floors Rebuilder::floors(Floors base) const {
  // A remnant may point to damaged pages of the base without having read them.
  const auto damaged = base.uniform() ? std::vector<KeyRange>{} : base.ranges_at(0);
  const RebuildState state = RebuildState::load(impl_->saved);
  for (const Remnant& remnant : state.remnants | std::views::reverse)
    base.set({"", remnant.end()}, remnant.target);
  for (const KeyRange& range : damaged) base.set(range, 0);
  return base;
}

}  // namespace tidemark
