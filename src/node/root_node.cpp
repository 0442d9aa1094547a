#include "node/root_node.h"

namespace tidemark {

void RootNode::issue_slice_token(const std::string& name, const std::string& slice, Done<std::string> done) {
  settle_slices(
      [this, name, slice, done = std::move(done)](const std::expected<uint64_t, Error>& term) mutable {
        if (!term) return done(std::unexpected(term.error()));
        done(attempt([&] { return root().issue(name, require_slice(context().slices, slice).get()); }));
      });
}

void RootNode::list_tokens(Done<std::vector<TokenRow>> done) {
  context().loop.post([this, done = std::move(done)]() mutable { done(root().tokens()); });
}

void RootNode::define_slice(const std::string& name, const SliceRanges& ranges, Done<void> done) {
  context().loop.post([this, wanted = Definition{name, ranges, std::move(done)}]() mutable {
    to_define_.push_back(std::move(wanted));
    if (to_define_.size() == 1) define_first();
  });
}

// It comes back here after each change, and so ends only when the slice is settled as it was asked for.
void RootNode::define_first() {
  settle_slices([this](const std::expected<uint64_t, Error>& term) {
    if (!term) return end_first(std::unexpected(term.error()));
    const Definition& wanted = to_define_.front();
    const auto next = attempt([&] { return root().next_definition(wanted.name, wanted.ranges, *term); });
    if (!next) return end_first(std::unexpected(next.error()));
    const std::optional<SignedSlice>& definition = *next;
    if (!definition) return end_first({});
    root().source().slice_file().define(*definition, [this](std::expected<void, Error> saved) {
      saved ? define_first() : end_first(std::move(saved));
    });
  });
}

void RootNode::end_first(std::expected<void, Error> result) {
  to_define_.front().done(std::move(result));
  to_define_.pop_front();
  if (!to_define_.empty()) define_first();
}

void RootNode::remove_slice(const std::string& name, Done<void> done) {
  settle_slices([this, name, done = std::move(done)](const std::expected<uint64_t, Error>& term) mutable {
    if (!term) return done(std::unexpected(term.error()));
    const auto slice = attempt([&] { return require_slice(context().slices, name); });
    if (!slice) return done(std::unexpected(slice.error()));
    const bool more = context().slices.named(name).size() > 1;
    revoke_token(removal_of((*slice)->id()),
                 [this, name, more, done = std::move(done)](std::expected<void, Error> revoked) mutable {
                   revoked&& more ? remove_slice(name, std::move(done)) : done(std::move(revoked));
                 });
  });
}

}  // namespace tidemark
