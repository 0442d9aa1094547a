// One follower of `tidemark followers`: its process, which is started again if it ends, and its channel.
#pragma once

#include "cli/followers/link_shares.h"
#include "cli/followers/plan.h"
#include "io/descriptor.h"
#include "io/process.h"

namespace tidemark::cli {

class FollowerChild {
 public:
  explicit FollowerChild(Path directory) : directory_(std::move(directory)) {}

  // It restarts if more than its share has changed, and otherwise reloads its files. With nothing, it stops.
  void take(std::optional<PlannedFollower> plan);
  // Notices reports and the process's end. Returns the newest report, if any has come.
  std::optional<ChildReport> listen(Instant now);
  // Starts the process with this share, if that is due, or tells it of a change. One that is stopping may
  // still have the address or the memory that this one is to get.
  void give(const Share& share, Instant now, bool some_are_stopping);

  [[nodiscard]] const Path& directory() const { return directory_; }
  [[nodiscard]] bool wanted() const { return plan_.has_value(); }
  [[nodiscard]] Share own() const { return plan_ ? plan_->own : Share(); }
  [[nodiscard]] const LinkUse& use() const { return use_; }
  [[nodiscard]] bool running() const { return process_.has_value(); }
  [[nodiscard]] bool stopping() const { return kill_at_.has_value(); }
  // It has taken clients, or has failed to.
  [[nodiscard]] bool tried() const { return tried_; }
  // Of an end that needs an operator, or of a stop that was not clean. Otherwise 0.
  [[nodiscard]] int exit_code() const { return exit_code_; }

 private:
  void start(const PlannedFollower& plan, const Share& share);
  void ended(int code, Instant now);

  const Path directory_;
  std::optional<PlannedFollower> plan_;
  std::vector<std::string> started_options_;
  // Those with which it last took clients. Only a start can tell whether a reload's are any good.
  std::optional<std::vector<std::string>> proven_options_;
  std::optional<Process> process_;
  Descriptor channel_;
  Share given_;
  LinkUse use_;
  Instant heard_;
  Instant next_start_;
  std::optional<Instant> kill_at_;  // once it has been told to stop
  bool started_early_ = false;      // while another was stopping
  bool tried_ = false;
  int exit_code_ = 0;
};

}  // namespace tidemark::cli
