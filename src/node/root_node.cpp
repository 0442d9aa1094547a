#include "node/root_node.h"

#include <spdlog/spdlog.h>

#include "replica/stored_history.h"
#include "replica/token_hold.h"

namespace tidemark {

void RootNode::serve_channels(const std::function<void(ChannelCall)>& server) {
  context().loop.post([this, server] { root().tunnels().serve(server); });
}

void RootNode::issue_token(TokenOrder order, Done<std::string> done) {
  const bool has_slice = order.slice.has_value();
  auto issue = [this, order = std::move(order),
                done = once_recorded(std::move(done))](const auto& ready) mutable {
    if (!ready) return done(std::unexpected(ready.error()));
    done(attempt([&] {
      const SlicePtr slice = order.slice ? require_slice(context().slices, *order.slice) : nullptr;
      return root().issue(order.name, slice.get(), order.write_prefixes);
    }));
  };
  has_slice ? settle_slices(std::move(issue)) : require_primary(std::move(issue));
}

void RootNode::list_tokens(Done<std::vector<TokenRow>> done) {
  context().loop.post([this, done = std::move(done)]() mutable { done(root().tokens()); });
}

void RootNode::confirm_tokens(Done<void> done) { end_hold(token_hold(), std::move(done)); }

void RootNode::end_hold(Version hold, Done<void> done) {
  revoke_token(end_of_hold(hold), [this, hold,
                                   done = std::move(done)](const std::expected<void, Error>& ended) mutable {
    if (!ended) return done(ended);
    // A follower may have brought the hold of an earlier try, and a member starts one for as
    // long as the doubt lasts. The gate hears of either a moment after the list.
    RevocationFile& revocations = source()->revocations();
    revocations.trust();
    const Version next = hold_on(context().replica.status().label, standing_holds(revocations.list()));
    if (next != 0 && next != hold) return end_hold(next, std::move(done));
    revocations.when_saved(std::move(done));
  });
}

// Even the same ranges are defined again, or a forgotten definition could yet replace them.
void RootNode::define_slice(const std::string& name, const SliceRanges& ranges, Done<void> done) {
  const auto define = [this, name, ranges](uint64_t term, Done<void> made) {
    auto next = attempt([&] { return next_definition(name, ranges, term); });
    next ? enact(std::move(*next), std::move(made)) : made(std::unexpected(next.error()));
  };
  queue(define, std::move(done));
}

// Even an unknown name is removed, since this primary may have forgotten the slice.
void RootNode::remove_slice(const std::string& name, Done<void> done) {
  const auto remove = [this, name](uint64_t term, Done<void> made) {
    if (const auto valid = attempt([&] { require_valid_name(name, "slice"); }); !valid) return made(valid);
    const auto known = attempt([&] {
      if (!source()->token_gate().shut()) require_slice(context().slices, name);
    });
    remove_by_name(name, term,
                   [known, made = std::move(made)](const std::expected<void, Error>& removed) mutable {
                     made(removed ? known : removed);
                   });
  };
  queue(remove, std::move(done));
}

// First the ids that it knows, whatever their numbers, and then those that it may have forgotten.
void RootNode::remove_by_name(const std::string& name, uint64_t term, Done<void> done) {
  std::vector<std::string> revoked{
      root().slice_names().removal(name, {next_number(name, term), kFirstTimedNumber})};
  for (const SlicePtr& each : context().slices.named(name)) revoked.push_back(removal_of(each->id()));
  revoke_all(std::move(revoked), std::move(done));
}

// From the last to the first.
void RootNode::revoke_all(std::vector<std::string> names, Done<void> done) {
  if (names.empty()) return done({});
  std::string last = std::move(names.back());
  names.pop_back();
  revoke_token(std::move(last), [this, names = std::move(names),
                                 done = std::move(done)](const std::expected<void, Error>& revoked) mutable {
    revoked ? revoke_all(std::move(names), std::move(done)) : done(revoked);
  });
}

// The version puts it after those that a restore or a promotion has forgotten, and the time after those that
// a rollback has. The term puts it after one that a primary of release 0.4.0 made, and no quorum saved.
uint64_t RootNode::next_number(const std::string& name, uint64_t term) {
  const Label label = replica().status().label;
  const auto history = StoredHistory::of(label);
  // No earlier than the last jump, which is in microseconds, so that a number shows which side of it it is
  // on.
  const uint64_t now_ms =
      std::max(context().environment.clock.unix_micros(), history ? history->lineage->latest_jump() : 0) /
      1000;
  return std::max(root().slice_names().last_number(name), kFirstTimedNumber + label.version + now_ms) + term;
}

SignedSlice RootNode::next_definition(const std::string& name, const SliceRanges& ranges, uint64_t term) {
  require_valid_name(name, "slice");
  const std::vector<SliceId> ids = root().slice_names().ids_of(name);
  if (ids.empty() && context().slices.all().size() >= kMostSlices) {
    fail(Code::kInvalid, "a database can have at most {} slices: remove one, or let followers share one",
         kMostSlices);
  }
  spdlog::info("{} the slice {}; ranges: {}", ids.empty() ? "defining" : "changing", name,
               ranges.ranges().size());
  const SliceId id = ids.empty() ? context().environment.random.next() | 1U
                                 : std::ranges::min(ids, {}, std::bind_front(&RootNode::rank_of, this));
  return SignedSlice::sign(std::make_shared<const Slice>(id, next_number(name, term), name, ranges),
                           root().key());
}

// A follower can bring a slice that was overruled at any time.
void RootNode::watch_slices() {
  context().loop.post([this] {
    source()->slice_file().on_change([this] { align_slices(); });
    align_slices();
  });
}

void RootNode::align_slices() {
  if (root().slice_names().overruled().empty() || std::exchange(aligning_, true)) return;
  // It fails until this node is the primary.
  queue([](uint64_t /*term*/, Done<void> made) { made({}); },
        [this](const std::expected<void, Error>& /*aligned*/) {
          context().loop.post_after(context().tuning.heartbeat, [this] {
            aligning_ = false;
            align_slices();
          });
        });
}

void RootNode::queue(Change change, Done<void> done) {
  context().loop.post([this, change = std::move(change), done = std::move(done)]() mutable {
    changes_.emplace_back(std::move(change), std::move(done));
    if (changes_.size() == 1) begin_first();
  });
}

void RootNode::begin_first() {
  settle_slices([this](const std::expected<uint64_t, Error>& term) {
    if (!term) return end_first(std::unexpected(term.error()));
    // It may end at once, and so leave the queue.
    Change change = std::move(changes_.front().first);
    change(*term, std::bind_front(&RootNode::finish_first, this));
  });
}

// It comes back here until every slice is as the last word on its name has it.
void RootNode::finish_first(const std::expected<void, Error>& so_far) {
  if (!so_far) return end_first(so_far);
  settle_slices([this](const std::expected<uint64_t, Error>& term) {
    if (!term) return end_first(std::unexpected(term.error()));
    const SliceNames::Overruled& overruled = root().slice_names().overruled();
    if (overruled.empty()) return end_first({});
    const auto [id, last] =
        *std::ranges::min_element(overruled, {}, [this](const auto& each) { return rank_of(each.first); });
    const auto again = std::bind_front(&RootNode::finish_first, this);
    if (!last) return revoke_token(removal_of(id), again);
    // The highest id is the one for new tokens and backups. So one that has come back, and has ships, goes
    // on top, and after a `slice set` the ids keep their order.
    const uint64_t number = last->number() + 1;
    enact(SignedSlice::sign(std::make_shared<const Slice>(id, number, last->name(), last->ranges()),
                            root().key()),
          again);
  });
}

void RootNode::end_first(std::expected<void, Error> result) {
  changes_.front().second(std::move(result));
  changes_.pop_front();
  if (!changes_.empty()) begin_first();
}

}  // namespace tidemark
