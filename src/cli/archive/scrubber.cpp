#include "cli/archive/scrubber.h"

namespace tidemark::cli {
namespace {

// It rests for this many times as long as it has read.
constexpr int kRest = 200;

}  // namespace

void Scrubber::tend(Instant now) {
  if (pass_.valid()) {
    if (pass_.wait_for(Duration()) != std::future_status::ready) return;
    for (const auto& [id, problem] : pass_.get()) writer_.note_problem(id, problem);
    due_ = now + std::max(least_rest_, kRest * (now - due_));
  }
  if (now < due_) return;
  due_ = now;
  pass_ = std::async(std::launch::async, [this, names = writer_.files_in_use()] {
    const auto unless_stopping = [this](uint64_t /*read*/) {
      if (stopping_) fail(Code::kAbandoned, "stopping");
    };
    Problems problems;
    for (const archive::FileName& name : names) {
      std::string problem = archive::check_file(system_environment().disk, directory_, name, unless_stopping);
      if (!problem.empty()) problems.emplace(name.id, std::move(problem));
    }
    return problems;
  });
}

}  // namespace tidemark::cli
