// A primary's or a member's part in a rotation.
#include <spdlog/spdlog.h>

#include "node/root_node.h"
#include "replica/node_files.h"
#include "replica/saved_keys.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// Such a version is of the current key already.
bool is_a_jump_since(const KeyListPtr& rotation, const Label& label) {
  const LineagePtr lineage = lineage_in(label);
  const Point point = lineage ? lineage->point_at(label.version) : Point();
  return rotation && is_a_jump(point) && std::ranges::count(rotation->epochs, point.epoch) == 0;
}

}  // namespace

void RootNode::rotate_key(const RotationStep& step, Done<std::string> done) {
  context().loop.post([this, step, done = std::move(done)]() mutable {
    if (const bool abandon = step.kind == RotationStep::Kind::kPrepareToAbandon;
        abandon || step.kind == RotationStep::Kind::kPrepare)
      return done(attempt([&] { return prepare_rotation(abandon); }));
    const auto taken = attempt(
        [&] { step.kind == RotationStep::Kind::kStage ? stage_key(step.content) : switch_key(step); });
    if (!taken) return done(std::unexpected(taken.error()));
    if (step.kind == RotationStep::Kind::kStage) return done("");
    // After what the switch has posted.
    context().loop.post([this, done = std::move(done)]() mutable {
      make_a_version([done = std::move(done)]() mutable { done(""); });
    });
  });
}

std::string RootNode::prepare_rotation(bool abandon) {
  Primary& primary = root().primary();
  // A fenced one may have been replaced, and a rotation would stop its successor.
  const NodeStatus status = primary.status();
  // One whose data may be an old copy needs a restore, which could fetch nothing after a rotation.
  const bool lifts_fence = abandon && status.state == NodeState::kFenced && primary.fence_can_be_lifted();
  // A fenced group has no primary, so each member says what to carry.
  const bool speaks = !primary.stands_by() || lifts_fence;
  if (speaks && !lifts_fence) primary.view();
  if (speaks && source()->token_gate().shut()) throw Error(Code::kConflict, std::string(kTokenHoldReason));
  one_time_key_ = FileKey::generate(context().environment.random);
  RotationOffer offer{.database_key = primary.database_key(),
                      .list = primary.keys().list(),
                      .key_file = context().environment.disk.canonical(context().directory) / kKeyFile,
                      .recipient = one_time_key_->recipient().text()};
  offer.sign(primary.key());
  if (!speaks) return offer.encode();
  offer.names = context().revoked.names_in_force(primary.keys());
  for (const auto& [id, definition] : context().slices.all()) offer.slices.push_back(definition.carried());
  const LineagePtr lineage = lineage_in(status.label);
  offer.epochs = lineage->ids();
  const Version jump = lineage->latest_jump();
  const bool rotated_since =
      offer.list && std::ranges::count(offer.list->epochs, lineage->point_at(jump).epoch) != 0;
  offer.may_have_forgotten = jump != 0 && !rotated_since;
  for (const FollowerRow& row : root().rows()) {
    if (!row.revoked && row.release.starts_with("0.5.")) offer.outdated.push_back(row.name);
    if (row.version >= jump) offer.may_have_forgotten = false;
  }
  offered_ = {context().revoked.names().size(), context().slices.changes()};
  return offer.encode();
}

void RootNode::stage_key(Bytes sealed) {
  const auto secret = one_time_key_ && sealed.size() == sizeof(SealedContentKey)
                          ? one_time_key_->open(load_fixed<SealedContentKey>(sealed.data()))
                          : std::nullopt;
  if (!secret)
    fail(Code::kInvalid, "this node has restarted, or begun another rotation; run the command again");
  stage_primary_key(context().environment.disk, context().directory, *secret);
  staged_ = PrimaryKey(*secret).public_key();
  one_time_key_.reset();
}

void RootNode::switch_key(const RotationStep& step) {
  Primary& primary = root().primary();
  const KeyRing& keys = primary.keys();
  const KeyListPtr list = KeyList::decode(step.content);
  // A member may have had it from another.
  if (list->current == primary.key().public_key()) return;
  const bool has_new_root = list->database_key == keys.database_key() && supersedes(list, keys.list()) &&
                            has_consent(*list, step.consent, keys);
  if (!keys.lacks(list) && !has_new_root)
    fail(Code::kInvalid, "the list of keys is not the root's, or is no later than this node's");
  if (list->current != staged_)
    fail(Code::kInvalid, "this node has not been given that key; run the command again");
  if (!primary.stands_by() &&
      offered_ != std::pair(context().revoked.names().size(), context().slices.changes()))
    fail(Code::kConflict, "a token, a slice or the primary changed meanwhile; run the command again");
  // Unlike a peer's list, this one can be refused if it cannot be saved.
  SavedKeys(context().environment.disk, primary.options(), keys.database_key()).add(list);
  primary.learn_keys(list);
}

void RootNode::watch_keys() {
  const auto go_on = [this] {
    Primary& primary = root().primary();
    if (primary.is_retired()) return;
    context().network.use_token(primary.key().own_token());
    root().take_new_key();
    has_version_of_key_ = false;
    if (!std::exchange(makes_versions_, true))
      context().repeat(context().tuning.tick, [this] { make_a_version([] {}); });
  };
  after_new_keys(go_on);
  if (!replica().keys().list()) return;
  // The network may have been made with an earlier key.
  context().network.use_token(root().key().own_token());
  context().loop.post(go_on);
}

// A relay feeds nobody until it has a version that the current key has signed, and an idle primary makes
// none.
void RootNode::make_a_version(Task done) {
  Primary& primary = root().primary();
  if (has_version_of_key_ || primary.stands_by() || !primary.status().ready) return done();
  has_version_of_key_ = true;
  // A commit would make its history a rival, and a lost primary that merely boots would fence its successor.
  if (is_a_jump_since(primary.keys().list(), primary.status().label)) return done();
  ++empty_commits_;
  commit(std::vector<Commit>(1),
         [this, done = std::move(done)](const std::vector<CommitResult>& results) mutable {
           if (results.front().error) context().loop.post([this] { has_version_of_key_ = false; });
           done();
         });
}

// A later rotation carries only the tokens that are on record.
Done<std::string> RootNode::once_recorded(Done<std::string> done) {
  return [this, done = std::move(done)](std::expected<std::string, Error> token) mutable {
    if (!token || !replica().keys().list()) return done(std::move(token));
    std::string record = Token::parse(*token).identity().record;
    revoke_token(std::move(record), [token = std::move(token), done = std::move(done)](
                                        const std::expected<void, Error>& saved) mutable {
      done(saved ? std::move(token) : std::unexpected(saved.error()));
    });
  };
}

}  // namespace tidemark
