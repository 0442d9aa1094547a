#include "bench/slowdown.h"

#include <csignal>
#include <regex>

#include "bench/clock.h"

namespace tidemark::bench {

Shortage Shortage::parse(const std::string& text) {
  static const std::regex form(
      R"((link|processor|disk):(\d{1,9}(?:\.\d{1,9})?)(?:/(\d{1,3}(?:\.\d{1,9})?))?)");
  Shortage shortage;
  std::smatch parts;
  if (std::regex_match(text, parts, form)) {
    shortage.of = parts[1] == "link" ? Of::kLink : parts[1] == "disk" ? Of::kDisk : Of::kProcessor;
    shortage.amount = std::stod(parts[2]);
    if (parts[3].matched) shortage.period_seconds = std::stod(parts[3]);
  }
  const bool sound =
      shortage.of == Of::kProcessor ? shortage.amount < 1 && shortage.period_seconds > 0 : !parts[3].matched;
  if (!sound || shortage.amount <= 0 || (shortage.of == Of::kDisk && shortage.amount < 1))
    fail(Code::kInvalid, "'{}' is no shortage; try link:5, processor:0.1, processor:0.5/4 or disk:300", text);
  return shortage;
}

Slowdown::Slowdown(const NodeUnderTest& relay, const Shortage& shortage) : relay_(relay) {
  switch (shortage.of) {
    case Shortage::Of::kLink:
      relay.link->set_shape({.mbit_per_second = shortage.amount});
      break;
    case Shortage::Of::kDisk:
      relay.computer->limit_disk({.operations_per_second = static_cast<uint64_t>(shortage.amount)});
      break;
    case Shortage::Of::kProcessor:
      pauses_ = std::jthread([shortage, pid = relay.process->pid()](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          kill(pid, SIGSTOP);
          sleep_for(shortage.period_seconds * (1 - shortage.amount));
          kill(pid, SIGCONT);
          sleep_for(shortage.period_seconds * shortage.amount);
        }
      });
      break;
  }
}

// The disk's limit stays until the next is set.
Slowdown::~Slowdown() {
  if (relay_.link) relay_.link->set_shape({});
}

}  // namespace tidemark::bench
