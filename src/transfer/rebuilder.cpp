#include "transfer/rebuilder.h"

#include "transfer/built_floors.h"
#include "transfer/chunk_builder.h"
#include "transfer/scout.h"

namespace tidemark {
namespace {

uint32_t check_of(const RebuildState& state) {
  uint32_t check = 0;
  for (const OpenPage& page : state.open) {
    if (page.level == 0) break;
    for (const Cell& cell : page.cells) check = crc32c(bytes_of(hash_of(cell.ref)), check);
  }
  return check;
}

}  // namespace

// Between chunks the state is kept only in its saved form, so a chunk that fails changes nothing.
class Rebuilder::Impl {
 public:
  Impl(Draft& into, Bytes note) : draft(into) {
    const RebuildState state = RebuildState::load(note);
    if (!state.can_be_resumed()) fail(Code::kCorrupt, "a saved transfer is malformed");
    keep(state);
  }

  void keep(const RebuildState& state) {
    scout.reset();
    asked_for = false;
    chunks = state.chunks;
    root = state.done ? std::optional(state.open.at(0).cells.at(0).ref) : std::nullopt;
    bodies_ahead = std::ranges::count_if(state.partial_trees,
                                         [&](const PartialTree& each) { return !state.has_passed(each); });
    saved = state.save();
  }

  RebuildState build(const ChunkParts& chunk, const ChunkBuilder::Manner& manner) {
    RebuildState state = RebuildState::load(saved);
    draft.build_many([&](Draft& part) {
      ChunkBuilder::run(part, base, state, chunk, manner);
      if (!state.done && checks_chunks && check_of(state) != chunk.header.check)
        fail(Code::kCorrupt, "a body rebuilds other pages here than at its source");
      state.for_each_root([&](Ref& each) { each = part.lasting(each); });
    });
    return state;
  }

  // The chunk's own check covers what it takes from held leaves. So those are hashed only once that has
  // failed, to tell a bad leaf from a bad chunk.
  RebuildState build_checked(const ChunkParts& chunk, ChunkBuilder::Manner manner) {
    manner.checks_held =
        !checks_chunks || chunk.header.last || manner.patching != nullptr || draft.base().version() == 0;
    try {
      return build(chunk, manner);
    } catch (const LocalDamage&) {
      throw;
    } catch (const Error& error) {
      if (error.code() != Code::kCorrupt || std::exchange(manner.checks_held, true)) throw;
    }
    return build(chunk, manner);
  }

  void apply(const ChunkParts& chunk, SpareThreads threads, const std::function<void(const Ref&)>& check_root,
             LeafPatching* patching) {
    std::unique_ptr<Scout> going = std::move(scout);
    const bool asked = std::exchange(asked_for, false);
    const RebuildState state = build_checked(chunk, {threads, patching, asked, trusts_patches});
    if (state.done && check_root) check_root(state.open.at(0).cells.at(0).ref);
    keep(state);
    if (asked && !state.done) scout = std::move(going);
  }

  Draft& draft;
  Ref base = draft.base().root();
  std::string saved;
  uint64_t chunks = 0;
  size_t bodies_ahead = 0;
  std::optional<Ref> root;
  bool checks_chunks = true;
  bool trusts_patches = false;
  std::unique_ptr<Scout> scout;  // ends with any change but the next chunk, since pages may then be freed
  bool asked_for = false;        // the next chunk's held pages
};

Rebuilder::Rebuilder(Draft& draft, Bytes saved) : impl_(std::make_unique<Impl>(draft, saved)) {}
Rebuilder::Rebuilder(Draft& draft, const Ref& base) : Rebuilder(draft) {
  draft.build_on(base);
  impl_->base = base;
}
Rebuilder::~Rebuilder() = default;

void Rebuilder::apply(Bytes raw, SpareThreads threads, const std::function<void(const Ref&)>& check_root) {
  impl_->apply(ChunkParts::split(raw), threads, check_root, nullptr);
}

std::string Rebuilder::apply_patched(Bytes raw, Bytes given, SpareThreads threads) {
  const ChunkParts chunk = ChunkParts::split(raw);
  LeafPatching patching(impl_->draft, given, chunk.header.target);
  const bool patches =
      chunk.header.exact_base && (!given.empty() || (patching.makes() && threads.count == 0));
  impl_->apply(chunk, patches ? SpareThreads() : threads, {}, patches ? &patching : nullptr);
  return patching.made();
}

void Rebuilder::read_ahead(Bytes raw, std::span<const Outline> coming, Executor* executor) {
  if (!impl_->scout) {
    impl_->scout = std::make_unique<Scout>(impl_->draft, impl_->base, impl_->saved,
                                           ChunkParts::split(raw).header.exact_base, executor);
  }
  impl_->asked_for = impl_->scout->reach(raw, coming);
}

void Rebuilder::check_only_the_root() { impl_->checks_chunks = false; }
void Rebuilder::trust_patches() { impl_->trusts_patches = true; }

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

void Rebuilder::disuse(std::span<const KeyRange> ranges) {
  RebuildState state = RebuildState::load(impl_->saved);
  for (PartialTree& partial_tree : state.partial_trees) {
    Floors useful(1);
    useful.set_all(partial_tree.gaps, 0);
    useful.set_all(ranges, 0);
    if (!partial_tree.end().empty()) useful.set({partial_tree.end(), ""}, 1);
    partial_tree.gaps = useful.ranges_at(0);
  }
  impl_->keep(state);
}

Floors Rebuilder::floors(const Floors& base, std::span<const Damage> damage) const {
  return built_floors(base, damage, impl_->draft.pages(), RebuildState::load(impl_->saved).partial_trees);
}

Floors Rebuilder::floors_if_abandoned(Version target, const Floors& base,
                                      std::span<const Damage> damage) const {
  RebuildState state = RebuildState::load(impl_->saved);
  state.abandon(target);
  return built_floors(base, damage, impl_->draft.pages(), state.partial_trees);
}

size_t Rebuilder::bodies_ahead() const { return impl_->bodies_ahead; }
std::vector<Ref> Rebuilder::roots() const {
  std::vector<Ref> roots;
  RebuildState::load(impl_->saved).for_each_root([&](const Ref& root) { roots.push_back(root); });
  return roots;
}

void Rebuilder::move_roots(std::span<const Ref> roots) {
  RebuildState state = RebuildState::load(impl_->saved);
  state.for_each_root([next = roots.begin()](Ref& root) mutable { root = *next++; });
  impl_->keep(state);
}

void Rebuilder::drop_passed() {
  RebuildState state = RebuildState::load(impl_->saved);
  std::erase_if(state.partial_trees, [&](const PartialTree& each) { return state.has_passed(each); });
  Bytes covered = state.finished_until();
  for (PartialTree& partial_tree : state.partial_trees) {
    partial_tree.drop_before(impl_->draft.pages(), covered);
    covered = partial_tree.end();
  }
  impl_->keep(state);
}

void Rebuilder::drop_last(uint64_t pages, Version base) {
  drop_passed();
  RebuildState state = RebuildState::load(impl_->saved);
  for (auto& partial_trees = state.partial_trees; pages > 0 && !partial_trees.empty();) {
    pages -= std::min(pages, partial_trees.back().drop_last(impl_->draft.pages(), pages, base));
    if (partial_trees.back().empty()) partial_trees.pop_back();
  }
  impl_->keep(state);
}

}  // namespace tidemark
