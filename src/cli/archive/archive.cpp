// `tidemark archive`: when to fetch. A base can take many minutes, so small deltas go on beside a large file.
#include <spdlog/spdlog.h>

#include "archive/when.h"
#include "cli/archive/fetch.h"
#include "cli/archive/metrics_port.h"
#include "cli/archive/scrubber.h"
#include "cli/node/local.h"
#include "cli/node/server_process.h"
#include "cli/shell/file_keys.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;
using archive::Delivery;
using std::chrono::milliseconds;

constexpr milliseconds kTick = 20ms;
constexpr Duration kRepeatWarning = 10min;

Instant now() { return system_environment().clock.now(); }
milliseconds unix_time() { return milliseconds(system_environment().clock.unix_micros() / 1000); }

// One fetch at a time.
struct Lane {
  Fetcher fetcher;
  Instant due;
  Instant began;
  std::future<Fetched> running;
};

class Archiver {
 public:
  explicit Archiver(const ArchiveCommand& command) : command_(command) {
    if (const auto* newest = archive::last_whole(writer_.points()))
      current_at_ = now() - std::max(0ms, unix_time() - milliseconds(newest->position.header.commit_time_ms));
    count_files();
  }

  void tend() {
    collect(planned_);
    collect(stopgap_);
    scrubber_.tend(now());
    if (!planned_.running.valid() && now() >= planned_.due) {
      const archive::Order order = writer_.plan();
      stopgap_.due = order.is_large ? now() + command_.every / 5 : Instant::max();
      // On a full disk the large file gets the room first. Only if it is the newest can the old ones expire.
      stopgap_waits_ = failure_ == Code::kNoSpace;
      if (!stopgap_.running.valid()) stopgap_.fetcher = planned_.fetcher;
      start(planned_, order);
    }
    if (stopgap_waits_ && planned_.running.valid()) return;
    if (!stopgap_.running.valid() && now() >= stopgap_.due) start(stopgap_, writer_.stopgap());
  }

  // A fetch may be waiting for a silent node, and ending at any moment is safe.
  [[noreturn]] void stop() const {
    writer_.remove_unfinished();
    spdlog::info("stopped");
    std::_Exit(0);
  }

  // From any thread.
  [[nodiscard]] std::string metrics() const {
    const auto gauge = [](Bytes name, auto value, Bytes help) {
      return fmt::format("# HELP {0} {1}\n# TYPE {0} gauge\n{0} {2}\n", name, help, value);
    };
    return gauge("tidemark_archive_age_seconds", (now() - current_at_.load()) / 1ms / 1e3,
                 "How long ago the archive was last known to have every commit.") +
           gauge("tidemark_archive_bytes", bytes_.load(), "The size of its files.") +
           gauge("tidemark_archive_damaged_files", damaged_.load(),
                 "Files that are known to be damaged or missing.");
  }

 private:
  void start(Lane& lane, archive::Order order) {
    lane.began = now();
    lane.due = lane.began + command_.every;
    if (order.newest) {
      // A follower cannot tell the primary's time. At least this much has passed since that commit, even if
      // this machine's clock gains a little.
      const Duration stood = std::max(current_at_.load() - newest_arrived_, Duration()) / 1000 * 999;
      order.note.previous_seen_ms =
          std::max<uint64_t>(current_at_ms_, order.newest->header.commit_time_ms + stood / 1ms);
    }
    lane.running =
        std::async(std::launch::async, [this, &lane, order] { return lane.fetcher.fetch(writer_, order); });
  }

  void collect(Lane& lane) {
    if (!lane.running.valid() || lane.running.wait_for(0s) != std::future_status::ready) return;
    try {
      take(lane, lane.running.get());
    } catch (const Error& error) {
      const bool is_mistake = error.code() == Code::kNoAuth || error.code() == Code::kNoPerm ||
                              error.code() == Code::kReadOnly ||
                              dynamic_cast<const WrongNode*>(&error) != nullptr;
      if (is_mistake && !has_fetched_) throw;
      if (std::exchange(failure_, error.code()) != error.code() || now() > warned_at_ + kRepeatWarning) {
        spdlog::warn("no new point: {}. It keeps trying", without_controls(error.what()));
        warned_at_ = now();
      }
      // There may be room or time for a small file, and a large one that fails must not load the node all
      // day.
      if (&lane == &planned_ && stopgap_.due != Instant::max()) lane.due += 4 * (now() - lane.began);
    }
    if (!planned_.running.valid() && !stopgap_.running.valid())
      writer_.drop_expired(failure_ == Code::kNoSpace);
    count_files();
  }

  void take(Lane& lane, const Fetched& fetched) {
    const bool planned = &lane == &planned_;
    const auto& [kind, point] = fetched.delivery;
    writer_.add(fetched.delivery, planned);
    if (planned) stopgap_.due = Instant::max();
    if (kind == Delivery::Kind::kOtherHistory || kind == Delivery::Kind::kOutOfTurn) {
      if (planned) lane.due = now();
      return;
    }
    if (kind == Delivery::Kind::kPoint) newest_arrived_ = now();
    current_at_ms_ = fetched.current_at_ms;
    if (fetched.lag) current_at_ = std::max(current_at_.load(), lane.began - *fetched.lag);
    if (point.leaves_history)
      spdlog::warn("a restore or promotion has abandoned version {}; its points stay",
                   point.previous.version);
    if (point.is_base)
      spdlog::info("took a base of {}, at version {}", size_text(point.bytes), point.version);
    if (!has_fetched_ || failure_)
      spdlog::info("{} is at version {}", command_.directory.string(), point.position.version());
    has_fetched_ = true;
    failure_.reset();
  }

  void count_files() {
    uint64_t bytes = 0;
    uint64_t damaged = 0;
    for (const auto& [id, point] : writer_.points()) {
      bytes += point.bytes;
      damaged += point.problem.empty() ? 0 : 1;
    }
    bytes_ = bytes;
    damaged_ = damaged;
  }

  const ArchiveCommand& command_;
  const Fetcher first_{command_.remote};
  archive::Writer writer_{system_environment(), command_.directory, command_.keep,
                          read_recipients(command_.encrypt_to)};
  Scrubber scrubber_{writer_, command_.directory, 6 * command_.every};
  Lane planned_{first_};
  Lane stopgap_{first_, Instant::max()};
  bool stopgap_waits_ = false;

  std::atomic<Instant> current_at_ = now();  // when it last had every commit
  uint64_t current_at_ms_ = 0;               // likewise, by the primary's clock
  Instant newest_arrived_ = now();           // no earlier than its last commit
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> damaged_ = 0;
  bool has_fetched_ = false;
  std::optional<Code> failure_;
  Instant warned_at_;
};

}  // namespace

void run_archive(const ArchiveCommand& command) {
  if (command.every < kTick) fail(Code::kInvalid, "--every must be at least {}", duration_text(kTick));
  if (command.keep < command.every) fail(Code::kInvalid, "--keep must be at least as long as --every");
  const StopSignals signals;
  std::ignore = std::signal(SIGHUP, SIG_IGN);
  Archiver archiver(command);
  const auto port =
      command.http.empty() ? nullptr : serve_metrics(command.http, [&] { return archiver.metrics(); });
  tell_systemd_ready();
  while (!signals.wait_for(kTick)) archiver.tend();
  archiver.stop();
}

}  // namespace tidemark::cli
