#include "node/restore_check.h"

#include "fleet/uplink/survey.h"

namespace tidemark {
namespace {

struct RunningSurvey {
  explicit RunningSurvey(Scheduler& scheduler) : loop(scheduler.make_executor("fleet", 1)) {}
  RunningSurvey(const RunningSurvey&) = delete;
  ~RunningSurvey() { loop->stop(); }

  std::unique_ptr<Executor> loop;
  std::optional<Survey> survey;
};

std::expected<void, Error> judge(const RestorePlan& plan, const Findings& findings) {
  std::vector<std::string> losses = findings.losses(plan.kept);
  losses.insert(losses.begin(), plan.losses.begin(), plan.losses.end());
  // No follower is ahead of a sound witness, so one that is away is then no reason to refuse.
  std::vector<std::string> gaps = plan.witnessed ? std::vector<std::string>() : findings.gaps();
  if (!gaps.empty()) gaps.insert(gaps.begin(), "no witness says how far this primary had got");
  if (auto error = objection(plan.kept, std::move(losses), gaps)) return std::unexpected(*error);
  return {};
}

}  // namespace

std::shared_ptr<void> check_restore(Environment environment, Scheduler& scheduler, Network& network,
                                    const Path& directory, const RestorePlan& plan, Duration patience,
                                    Done<void> done) {
  auto running = std::make_shared<RunningSurvey>(scheduler);
  running->survey.emplace(
      environment, FleetTuning(), network, *running->loop,
      SurveyPlan{.key = plan.key,
                 .own_id = environment.random.next(),
                 .own_name = "being restored",
                 .known = read_known_fleet(environment.disk, directory),
                 .patience = patience},
      [plan, done = std::move(done)](const Findings& findings) mutable { done(judge(plan, findings)); });
  return running;
}

}  // namespace tidemark
