#include "fleet/uplink/month_meter.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

using namespace std::chrono;

constexpr std::string_view kFile = "traffic";
constexpr Envelope kMonthEnvelope{"TIDETRAF"};
constexpr Duration kSaveInterval = minutes(5);
constexpr uint64_t kSavesPerBudget = 500;
// What a crash adds to the count of a link that is nearly idle.
constexpr uint64_t kLeastLead = 256 << 10;
// With a small budget, it must still be worth a source's while to be told of it.
constexpr uint64_t kLeastLeadOfAll = 32 << 10;
constexpr Duration kTimeToHear = seconds(1);
constexpr double kKeptEachTick = 0.9;
// Without a budget, a crash may forget this much.
constexpr uint64_t kSavesPerDoubling = 100;
constexpr uint64_t kLeastGrowth = 16 << 10;

sys_time<milliseconds> time_of(uint64_t unix_ms) {
  return sys_time<milliseconds>(duration_cast<milliseconds>(from_millis(unix_ms)));
}

year_month month_of(uint64_t unix_ms) {
  const year_month_day date(floor<days>(time_of(unix_ms)));
  return date.year() / date.month();
}

bool agree(uint64_t a_ms, uint64_t b_ms) { return abs(time_of(a_ms) - time_of(b_ms)) < days(1); }

}  // namespace

MonthMeter::MonthMeter(const FleetContext& context) : context_(context), count_(load(context)) {}

MonthMeter::~MonthMeter() {
  advance();
  if (const auto saved = attempt([&] { save(context_, count_); }); !saved)
    spdlog::warn("cannot save this month's count of bytes: {}", saved.error().what());
}

MonthMeter::Count MonthMeter::load(const FleetContext& context) {
  try {
    if (const auto content =
            read_wrapped(context.environment.disk, context.directory / kFile, kMonthEnvelope))
      return ByteReader(*content).fixed<Count>();
  } catch (const Error& error) {
    spdlog::warn("this month's bytes are counted from 0: {}", error.what());
  }
  return {.unix_ms = context.environment.clock.unix_micros() / 1000};
}

void MonthMeter::save(const FleetContext& context, const Count& count) {
  std::string content;
  put_fixed(content, count);
  replace_file(context.environment.disk, context.directory / kFile, kMonthEnvelope.wrap(content));
}

void MonthMeter::advance() {
  const uint64_t passed_ms = to_millis(context_.now() - counted_at_);
  counted_at_ += from_millis(passed_ms);
  set_date(count_.unix_ms + passed_ms);
  const PacketBytes before = std::exchange(counted_, context_.network.dialled_bytes());
  count_.bytes +=
      counted_.sent - before.sent + (counted_.received - before.received) * 1000 / (1000 - loss_permille_);
}

void MonthMeter::set_date(uint64_t unix_ms) {
  if (month_of(unix_ms) > month_of(count_.unix_ms)) count_.bytes = shown_unsaved_ = covered_ = 0;
  count_.unix_ms = unix_ms;
}

void MonthMeter::hear_date(uint64_t unix_ms) {
  advance();
  const uint64_t wall_ms = context_.environment.clock.unix_micros() / 1000;
  if (std::exchange(count_.dated, 1) == 0) {
    count_.unix_ms = unix_ms;
  } else if (agree(unix_ms, count_.unix_ms)) {
    // Going back over midnight would begin the month twice.
    set_date(std::max(unix_ms, count_.unix_ms));
  } else if (agree(unix_ms, wall_ms)) {
    set_date(unix_ms);
  } else {
    const bool wall_was_reset = wall_ms < count_.unix_ms && !agree(wall_ms, count_.unix_ms);
    set_date(std::max(count_.unix_ms, wall_was_reset ? unix_ms : std::min(unix_ms, wall_ms)));
  }
}

uint64_t MonthMeter::month() const {
  return static_cast<uint64_t>((month_of(count_.unix_ms) - month_of(0)).count());
}

std::optional<uint64_t> MonthMeter::headroom() const {
  if (!has_budget_ || save_failed_) return std::nullopt;
  return covered_ - std::min(covered_, count_.bytes);
}

Duration MonthMeter::time_left() const {
  return sys_days((month_of(count_.unix_ms) + months(1)) / 1) - time_of(count_.unix_ms);
}

void MonthMeter::tick(uint64_t budget) {
  const uint64_t before = count_.bytes;
  advance();
  has_budget_ = budget != 0;
  if (budget == 0 || save_failed_) shown_unsaved_ = count_.bytes;
  const uint64_t growth = count_.bytes - std::min(count_.bytes, before);
  recent_bytes_ = kKeptEachTick * recent_bytes_ + static_cast<double>(growth);
  const auto lead_now = [&]() -> uint64_t {
    if (budget == 0) return 0;
    // Twice over, since the source hears of each save a round trip later.
    return std::clamp(budget / kSavesPerBudget, kLeastLeadOfAll, kLeastLead) +
           static_cast<uint64_t>(2 * recent_bytes_);
  };
  // The source may use a credit until it hears of a lower one.
  const bool may_lower = context_.now() - lowered_at_ >= kTimeToHear;
  const bool surplus = may_lower && saved_.bytes > count_.bytes + 2 * (lead_now() + 2 * growth) + kLeastLead;
  if (surplus) recent_bytes_ = std::min(recent_bytes_, static_cast<double>(growth) / (1 - kKeptEachTick));
  const uint64_t lead = lead_now();
  const Duration waited = context_.now() - saved_at_;
  const bool same_month = month_of(saved_.unix_ms) == month_of(count_.unix_ms);
  const bool pressing =
      !same_month || surplus ||
      (budget != 0 && count_.bytes + lead / 2 + static_cast<uint64_t>(recent_bytes_ / 2) > covered_);
  const bool grown = count_.bytes > saved_.bytes + std::max(saved_.bytes / kSavesPerDoubling, kLeastGrowth);
  const bool due = (pressing && !save_failed_) ||
                   waited >= (pressing || grown ? context_.tuning.drop_limit : kSaveInterval);
  if (!due || std::exchange(saving_, true)) return;
  Count ahead = count_;
  const uint64_t covers = count_.bytes + (budget != 0 ? lead + 2 * growth : 0);
  if (budget != 0) ahead.bytes = std::max({covers, covered_, may_lower || !same_month ? 0 : saved_.bytes});
  if (covers < covered_) lowered_at_ = context_.now();
  covered_ = std::min(covered_, covers);
  context_.offload(
      context_.saves, [&context = context_, ahead] { save(context, ahead); },
      [this, ahead, covers](const std::expected<void, Error>& saved) {
        saving_ = false;
        saved_at_ = context_.now();
        if (saved) saved_ = ahead;
        if (saved && month_of(ahead.unix_ms) >= month_of(count_.unix_ms)) covered_ = covers;
        if (!std::exchange(save_failed_, !saved) && !saved)
          spdlog::warn("cannot save this month's count of bytes yet: {}", saved.error().what());
      });
}

}  // namespace tidemark
