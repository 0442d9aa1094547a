#include "fleet/source/sign_requests.h"

namespace tidemark {

Duration signing_interval(const FleetTuning& tuning, size_t slices) {
  constexpr size_t kSlicesPerHeartbeat = 50;
  return std::min(tuning.heartbeat * static_cast<int64_t>(1 + slices / kSlicesPerHeartbeat),
                  tuning.report_interval);
}

void SignRequests::take(const SignRequest& request) {
  for (const SliceId id : request.slices) last_asked_[id] = context_.now();
  if (!late_) return send_(request);
  waiting_ = true;
  send_all();
}

void SignRequests::review(bool late) {
  late_ = late;
  const Instant oldest = context_.now() - context_.tuning.drop_limit;
  std::erase_if(last_asked_, [&](const auto& each) { return each.second < oldest; });
  send_all();
}

void SignRequests::send_all() {
  if (context_.now() < next_ || !std::exchange(waiting_, false)) return;
  next_ = context_.now() + signing_interval(context_.tuning, last_asked_.size());
  SignRequest request;
  for (const auto& [id, asked] : last_asked_) {
    request.slices.push_back(id);
    if (request.slices.size() == kMaxListItems) send_(std::exchange(request, {}));
  }
  if (!request.slices.empty()) send_(request);
}

}  // namespace tidemark
