// The top of the relay tree: the primary's part in the fleet.
#pragma once

#include "fleet/source/hand_over.h"
#include "fleet/source/repair.h"
#include "fleet/source/roll_call.h"
#include "fleet/source/slice_signer.h"
#include "fleet/source/start_mender.h"
#include "fleet/tunnel/tunnel_exit.h"
#include "replica/primary/primary.h"
#include "status/token_row.h"

namespace tidemark {

class Root final : private Upstream {
 public:
  Root(const FleetContext& context, Primary& primary, const std::string& address);

  // The content of a token file. Throws kInvalid for a name that is bad or revoked.
  std::string issue(std::string_view name, const Slice* slice, std::span<const std::string> write_prefixes);
  // Those that it has issued, that followers have used, and that are revoked.
  [[nodiscard]] std::vector<TokenRow> tokens();
  [[nodiscard]] const PrimaryKey& key() const { return primary_.key(); }
  [[nodiscard]] Primary& primary() { return primary_; }
  // After a rotation, and at each later start.
  void take_new_key();
  [[nodiscard]] SliceNames& slice_names() { return slice_names_; }
  // As RevocationFile::revoke.
  void revoke(std::string_view name) { revocations_.revoke(name, primary_.key()); }
  void when_revocations_saved(Done<void> done) { revocations_.when_saved(std::move(done)); }
  [[nodiscard]] bool revoked(const Identity& identity) const { return revocations_.covers(identity); }
  [[nodiscard]] const Revocations& revocations() const { return revocations_.list(); }
  [[nodiscard]] Mender& mender() { return mender_; }
  [[nodiscard]] TunnelExit& tunnels() { return tunnels_; }
  // As in Node.
  void hand_over(std::move_only_function<void(HandOver::Lacking)> done);
  [[nodiscard]] Source& source() { return source_; }
  // Every follower that the primary has known, across restarts. From any thread.
  [[nodiscard]] std::vector<FollowerRow> rows();
  // Returns its id. The list is yet to be saved.
  std::expected<uint64_t, Error> forget_follower(std::string_view name_or_id);
  // As in Node.
  void forget_old_primary(Done<void> done);
  // Gives each follower in the list a row. Call it again on becoming a group's primary.
  void recall_followers();

 private:
  void take(const Question& question) override;
  void take(const FollowerReport& follower) override;
  void take(const SignRequest& request) override { slice_signer_.take(request); }
  void take(RepairReply reply) override { mender_.take(std::move(reply)); }
  void take(Link& from, Tunnelled frame) override { tunnels_.take(from, frame); }
  void follower_left(Link& link) override { tunnels_.forget(link); }
  std::optional<Refusal> refusal() override;
  void seek_proof() override;
  void beat();
  void advise_to_look_elsewhere(bool cut_off);
  void feed(const std::string& address);
  // Ends with the roll call. One that is `alone` expects no follower, and so waits for none.
  void mend_log(bool alone);
  RollCall::Roll roll();
  void call_the_roll();
  void review_roll_call();
  void confront(const Position& position);
  void vouch(const Challenge& challenge);
  // In root_list.cpp.
  void look_for_old_primary();
  // In root_grants.cpp.
  void note_revoked_tokens();
  void note_slice(const FollowerReport& follower);
  // Nothing if it cannot know.
  std::optional<TokenSlice> slice_of(const KnownFollower& follower);
  [[nodiscard]] SliceState state_of(const TokenSlice& slice) const;

  const FleetContext& context_;
  Primary& primary_;
  RevocationFile revocations_;
  Source source_;
  Mender mender_;
  SliceNames slice_names_{context_.slices, context_.revoked, primary_.key()};
  SliceSigner slice_signer_{context_, primary_, slice_names_, source_};
  TunnelExit tunnels_{context_, [this](const Identity& follower) {
                        return refusal().or_else([&] { return source_.token_gate().refusal(follower); });
                      }};
  std::optional<RollCall> roll_call_;
  std::map<uint64_t, Challenge> unanswered_;  // by follower id, until the roll call ends
  std::optional<RivalProbe> rival_probe_;     // for the primary that this one replaced
  std::optional<StartMender> start_mender_;
  std::optional<HandOver> hand_over_;
  std::optional<Position> last_position_;
  unsigned advices_ = 0;  // since it was cut off
  Instant next_advice_;
  std::mutex revoked_mutex_;
  // Under that: each token's name, with its slice's if only that was removed.
  std::set<std::pair<std::string, std::string>> revoked_tokens_;
  std::set<uint64_t> of_removed_slices_;  // likewise: followers, whose slice's name may be in use again
};

}  // namespace tidemark
