#include "sim/store/sent_ids.h"

namespace tidemark::sim {

Commit SentIds::first_send(StateId id, Commit commit, Version tip) {
  if (!commit.id()) return commit;
  commit.set_since(tip);
  sent_.push_back({id, commit});
  return commit;
}

void SentIds::answered(StateId id, std::optional<Version> version) {
  const auto sent = std::ranges::lower_bound(sent_, id, {}, &Sent::id);
  if (sent == sent_.end() || sent->id != id) return;
  sent->answered = true;
  sent->version = version;
}

void SentIds::recovered(Version version) {
  for (size_t i = 0; i < sent_.size(); ++i)
    sent_[i].answered &= sent_[i].version ? sent_[i].version <= version : i < synced_;
  synced();
}

void SentIds::resend(Store& store, Tally& tally) {
  if (sent_.empty()) return;
  const size_t later = random_.skewed(0, sent_.size() - 1);
  const Sent& sent = sent_[sent_.size() - 1 - later];
  const bool must_know = later < window_;
  if (!sent.answered) return;
  Commit commit = sent.commit;
  const bool altered = random_.chance(0.2);
  if (altered) commit.erase_range("", "");

  const CommitResult result = store.commit({&commit, 1}).front();
  const std::string got(result.error ? code_name(result.error->code()) : std::to_string(result.version));
  const std::string first = sent.version ? std::to_string(*sent.version) : "CONFLICT";
  expect(got == (altered ? "IDREUSED" : first) || (got == "UNKNOWN" && !must_know),
         "{} copy of commit {} got {} after {}", altered ? "an altered" : "a", sent.id, got, first);
  ++tally[result.error ? "resends: " + got : "resends"];
}

}  // namespace tidemark::sim
