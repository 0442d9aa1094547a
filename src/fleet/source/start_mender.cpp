#include "fleet/source/start_mender.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "fleet/source/repair.h"

namespace tidemark {
namespace {

constexpr unsigned kMendChunksInFlight = 4;

}  // namespace

StartMender::StartMender(const FleetContext& context, Primary& primary, RevocationFile& revocations,
                         Task mended)
    : context_(context),
      primary_(primary),
      mending_(*primary.mending()),
      revocations_(revocations),
      mended_(std::move(mended)),
      patient_until_(context.now() + context.tuning.silence_limit) {}

template <class Work, class Then>
void StartMender::with_mending(Work work, Then then) {
  ++working_;
  const auto run = [this, work = std::move(work)] {
    auto result = work(mending_);
    return std::pair(std::move(result), mending_.status());
  };
  context_.offload(context_.steps, run, [this, request = request_, then = std::move(then)](auto outcome) {
    --working_;
    if (!mended_ || (outcome && !report(outcome->second)) || request != request_) return;
    if (!outcome) return give_up(outcome.error().what());
    then(outcome->first);
  });
}

bool StartMender::report(const MendingStatus& status) {
  try {
    primary_.note_mending(status);
  } catch (const Error& error) {
    give_up(error.what());
    return false;
  }
  if (!status.done) return true;
  callers_.clear();
  helper_.reset();
  if (evidence_) primary_.confront(*evidence_);
  std::exchange(mended_, nullptr)();
  return false;
}

void StartMender::accept(std::unique_ptr<Link> link) {
  const uint64_t serial = next_serial_++;
  const Caller& caller = callers_[serial] = {std::move(link), context_.now()};
  caller.link->start({.received = [this, serial](const Message& message) { receive(serial, message); },
                      .closed = [this, serial](const Error&) { dismiss(serial); }});
}

void StartMender::receive(uint64_t serial, const Message& message) try {
  callers_.at(serial).heard = context_.now();
  Frame frame = decode_frame(*message);
  if (!helper_ || helper_->serial != serial) {
    const auto* hello = std::get_if<Hello>(&frame);
    return hello != nullptr ? handle(serial, *hello) : dismiss(serial);
  }
  if (auto* reply = std::get_if<RepairReply>(&frame)) handle(*reply);
  if (auto* reply = std::get_if<MendReply>(&frame)) handle(*reply);
  if (const auto* revoked = std::get_if<Revoked>(&frame)) revocations_.merge(revoked->list);
} catch (const Error& error) {
  spdlog::warn("closed a fleet link: {}", error.what());
  dismiss(serial);
}

void StartMender::handle(uint64_t serial, const Hello& hello) {
  const std::optional<Want>& want = hello.ask.want;
  const bool busy = helper_ && helper_->welcomed;
  for (const SignedHeader& header : hello.question.evidence) {
    if ((!evidence_ || header.point.version > evidence_->point.version) && header.signed_by(primary_.keys()))
      evidence_ = header;
  }
  const Identity& caller = callers_.at(serial).link->peer();
  if (busy || !want || !want->base || caller.slice != kWholeDatabase || revocations_.covers(caller))
    return dismiss(serial);
  std::erase_if(unjudged_, [&](const Helper& each) { return each.serial == serial; });
  unjudged_.push_back(
      {.serial = serial, .name = printable(hello.follower.row.name), .position = *want->base});
  choose_helper();
}

void StartMender::choose_helper() {
  if (helper_ || unjudged_.empty()) return;
  const auto furthest =
      std::ranges::max_element(unjudged_, {}, [](const Helper& each) { return each.position.version(); });
  helper_ = std::move(*furthest);
  unjudged_.erase(furthest);
  plan();
}

void StartMender::plan() {
  ++request_;
  helper_->progressed = context_.now();
  with_mending([position = helper_->position](Mending& mending) { return mending.need_from(position); },
               [this](const Mending::Need& need) { ask(need); });
}

void StartMender::ask(const Mending::Need& need) {
  const auto page = std::ranges::find_if(
      need.pages, [&](const Damage& each) { return !helper_->asked_for.contains(each.hash); });
  if (!need.floors && page == need.pages.end()) return dismiss(helper_->serial);
  if (!std::exchange(helper_->welcomed, true)) send(Welcome{.name = context_.name});
  if (!need.floors) {
    helper_->asked_for.insert(page->hash);
    helper_->page = *page;
    return send(RepairRequest{request_, *page});
  }
  send(MendRequest{request_, need.floors});
  for (unsigned more = 1; more < kMendChunksInFlight; ++more) send(MendRequest{request_});
}

void StartMender::handle(RepairReply& reply) {
  if (reply.serial != request_ || !helper_->page) return;
  helper_->progressed = context_.now();
  if (!reply.chunk.empty()) {
    check_repair_size(helper_->bytes += reply.chunk.size());
    return helper_->chunks.push_back(std::move(reply.chunk));
  }
  const Damage page = *std::exchange(helper_->page, std::nullopt);
  helper_->bytes = 0;
  if (helper_->chunks.empty()) return plan();
  with_mending(
      [page, chunks = std::exchange(helper_->chunks, {})](Mending& mending) {
        mending.graft(page, unpack_repair(chunks));
        return true;
      },
      [this](bool) { plan(); });
}

void StartMender::handle(MendReply& reply) {
  if (reply.serial != request_) return;
  if (reply.chunk.empty()) return give_up("it cannot read its own copy");
  if (working_ > 2 * kMendChunksInFlight) fail(Code::kCorrupt, "it sends more than was asked for");
  with_mending(
      [reply = std::move(reply)](Mending& mending) {
        if (reply.target) mending.begin_delta(*reply.target);
        return mending.take_chunk(unpack(reply.chunk));
      },
      [this](bool last) {
        helper_->progressed = context_.now();
        if (!last) return send(MendRequest{request_});
        // Those that were turned away meanwhile may be further still.
        patient_until_ = context_.now() + context_.tuning.silence_limit;
        plan();
      });
}

void StartMender::send(const Frame& frame) { callers_.at(helper_->serial).link->send(encode_frame(frame)); }

void StartMender::dismiss(uint64_t serial) {
  const auto caller = callers_.extract(serial);
  if (!caller) return;
  revocations_.send_to_caller(*caller.mapped().link);
  caller.mapped().link->send(encode_frame(Refusal{Code::kLoading, primary_.status().state_reason}));
  std::erase_if(unjudged_, [&](const Helper& each) { return each.serial == serial; });
  if (!helper_ || helper_->serial != serial) return;
  helper_.reset();
  ++request_;
  choose_helper();
}

void StartMender::give_up(std::string_view why) {
  const std::string failure =
      helper_ ? fmt::format("from follower {}: {}", helper_->name, why) : std::string(why);
  if (std::exchange(last_failure_, failure) != failure) spdlog::warn("cannot mend the log yet, {}", failure);
  if (helper_) dismiss(helper_->serial);
}

void StartMender::go_on_alone() {
  trying_alone_ = true;
  context_.offload(
      context_.steps,
      [this] {
        mending_.go_on_alone();
        return mending_.status();
      },
      [this](const std::expected<MendingStatus, Error>& status) {
        trying_alone_ = false;
        patient_until_ = context_.now() + context_.tuning.silence_limit;
        if (!mended_) return;
        if (!status) return give_up(status.error().what());
        report(*status);
      });
}

void StartMender::tick() {
  if (!mended_) return;
  const Instant now = context_.now();
  const FleetTuning& tuning = context_.tuning;
  const bool busy = helper_ && helper_->welcomed;
  if (busy && now >= next_pulse_) {
    next_pulse_ = now + tuning.heartbeat;
    send(Pulse{});
  }
  if (!busy && !trying_alone_ && now >= patient_until_) go_on_alone();
  // A chunk can take this long on a slow link.
  if (busy && working_ == 0 && now - helper_->progressed > 6 * tuning.drop_limit)
    give_up("it has stopped sending");
  std::vector<uint64_t> silent;
  for (const auto& [serial, caller] : callers_) {
    if (now - caller.heard > tuning.drop_limit) silent.push_back(serial);
  }
  for (const uint64_t serial : silent) dismiss(serial);
}

}  // namespace tidemark
