#include "fleet/slice_exchange.h"

namespace tidemark {
namespace {

// The definition that reaches this is a message's last, so that steps do not wait long behind it.
constexpr size_t kMessageBytes = 256 << 10;
// A question names every slice.
constexpr Duration kBetweenQuestions = std::chrono::seconds(1);

// Returns whether all fitted.
bool add_definitions(SliceNews& news, const std::vector<const SignedSlice*>& definitions, size_t most_bytes) {
  size_t bytes = 0;
  for (const SignedSlice* definition : definitions) {
    if (bytes >= most_bytes || news.definitions.size() == SliceNews::kMostDefinitions) return false;
    bytes += news.definitions.emplace_back(definition->encode()).size();
  }
  return true;
}

}  // namespace

void SliceExchange::take(SliceNews news) {
  theirs_ = news.digest;
  saved_there_ = news.saved;
  if (news.asks) unanswered_ = std::move(news.asks);
  if (news.answer != SliceNews::Answer::kNone) asking_ = false;
  if (news.answer == SliceNews::Answer::kPart) next_question_ = {};
  // This catalog includes every one that it has been.
  const bool was_own = news.digest == 0 || news.digest == catalog_->digest() || news.digest == told_digest_ ||
                       news.digest == news.saved;
  if (was_own || news.answer == SliceNews::Answer::kAll) merged_ = news.digest;
}

std::optional<SliceNews> SliceExchange::next(Instant now, bool saved, std::optional<size_t> share) {
  SliceNews news{catalog_->digest(), saved ? merged_ : told_saved_};
  if (behind() && !asking_ && now >= next_question_) {
    news.asks = catalog_->ranks();
    asking_ = true;
    next_question_ = now + kBetweenQuestions;
  }
  const size_t most_bytes = std::min(share.value_or(kMessageBytes), kMessageBytes);
  const bool answers = unanswered_ && most_bytes > 0;
  const bool changed = news.digest != told_digest_ && (pushes_ || saved);
  if (!std::exchange(repeats_, false) && !changed && news.saved == told_saved_ && !news.asks && !answers)
    return std::nullopt;

  if (answers) {
    const std::vector<const SignedSlice*> later = catalog_->later_than(*unanswered_);
    const bool all = add_definitions(news, later, most_bytes);
    if (all || !share) {
      news.answer = all ? SliceNews::Answer::kAll : SliceNews::Answer::kPart;
      unanswered_.reset();
    } else {
      for (const SignedSlice* sent : std::span(later).first(news.definitions.size()))
        (*unanswered_)[sent->slice->id()] = sent->rank();
    }
  } else if (pushes_ && theirs_ != news.digest) {
    add_definitions(news, catalog_->added_since(told_changes_), most_bytes);
  }
  told_changes_ = catalog_->changes();
  told_digest_ = news.digest;
  told_saved_ = news.saved;
  return news;
}

void SliceExchange::repeat() {
  repeats_ = true;
  asking_ = false;
}

}  // namespace tidemark
