#include "fleet/source/id_feed.h"

namespace tidemark {
namespace {

// A quarter of a second at 15,000 commits a second.
constexpr size_t kAheadBytes = 64 << 10;
constexpr size_t kRequestedBytes = 8 << 10;
constexpr size_t kTrickleBytesPerSecond = 512;
constexpr size_t kShareOfCap = 8;

}  // namespace

IdFeed::IdFeed(const FleetContext& context, Link& link, Flow& flow, const Hello& hello)
    : context_(context),
      link_(link),
      flow_(flow),
      paced_(hello.pace_ms != 0),
      cap_(hello.max_bytes_per_second),
      promoting_(hello.approach == Approach::kPromoting),
      sent_(promoting_ ? IdMark() : IdMark{hello.follower.row.version, UINT64_MAX}) {}

size_t IdFeed::rate() const {
  if (promoting_) return SIZE_MAX;
  if (paced_ || flow_.narrow()) return kTrickleBytesPerSecond;
  return cap_ != 0 ? cap_ / kShareOfCap : SIZE_MAX;
}

void IdFeed::send_up_to(Version version) {
  if (link_.protocol() < 3 || context_.now() < next_send_) return;
  const SharedIds& ids = context_.replica.shared_ids();
  // Until something has arrived, the link may be a very slow one.
  const size_t most = promoting_ ? SIZE_MAX : flow_.received() == 0 ? 0 : std::min(rate(), kAheadBytes);
  std::vector<std::string> batches = ids.newest({.after = sent_}, version, most);
  if (!batches.empty()) sent_ = IdBatch::head_of(batches.back()).mark;
  for (auto next = batches.begin(); next != batches.end();) {
    const auto first = std::exchange(next, next + std::min<ptrdiff_t>(batches.end() - next, kMaxListItems));
    send({.batches = {std::make_move_iterator(first), std::make_move_iterator(next)}});
  }
  if (!request_ || context_.now() < next_send_ || link_.unsent_bytes() > kAheadBytes) return;
  const IdRange range = std::exchange(request_, std::nullopt).value_or(IdRequest()).range;
  send({.batches = ids.newest(range, version, std::min(rate(), kRequestedBytes)), .requested = true});
}

void IdFeed::take(const IdRequest& request) { request_ = request; }

void IdFeed::send(IdBatches batches) {
  Message frame = encode_frame(std::move(batches));
  flow_.count_against_cap(frame->size(), context_.now());
  next_send_ = context_.now() + from_millis(1000 * frame->size() / rate());
  link_.send(std::move(frame));
}

}  // namespace tidemark
