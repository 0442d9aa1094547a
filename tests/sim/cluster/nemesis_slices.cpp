// Followers of slices, which meet the same faults as the others.
#include "replica/stored_history.h"
#include "sim/cluster/nemesis.h"
#include "sim/cluster/operator.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

bool Nemesis::define_slice(const std::string& name) {
  slices_[name] = leak_check_->draw_ranges();
  return sim::define_slice(cluster_, name, slices_[name]);
}

void Nemesis::launch_ships() {
  leak_check_.emplace(cluster_);
  faults_.insert(faults_.end(),
                 {&Nemesis::change_a_slice, &Nemesis::change_a_slice, &Nemesis::move_on_board});
  // These count on any follower to mend the primary.
  std::erase(faults_, &Nemesis::damage_what_a_follower_holds);
  std::erase(faults_, &Nemesis::damage_what_no_follower_holds);
  expect(cluster_.run_until([&] { return cluster_.version(cluster_.primary()) != 0; }),
         "the primary does not serve");
  for (size_t left = random_.between(1, 4); left > 0; --left) {
    const std::string slice = fmt::format("voyage{}", random_.below(3));
    expect(slices_.contains(slice) || define_slice(slice), "slice {} cannot be defined", slice);
    Machine& ship = add_ship(cluster_, slice);
    if (random_.chance(0.5)) ship.options.fleet_listen = ship.address();
    if (random_.chance(0.5)) ship.options.pace = 2 * draw_span();
    cluster_.start(ship);
  }
}

void Nemesis::change_a_slice(Machine& /*machine*/) {
  define_slice(std::next(slices_.begin(), static_cast<ptrdiff_t>(random_.below(slices_.size())))->first);
}

// Few machines have a mate, so it takes the first that does.
void Nemesis::move_on_board(Machine& /*machine*/) {
  for (Machine& machine : cluster_.machines) {
    if (!machine.slice_token || !machine.options.source.empty()) continue;
    for (const Machine& first : cluster_.machines) {
      if (&first == &machine) break;
      if (!first.slice_token || first.options.fleet_listen.empty() ||
          first.slice_token->identity().slice != machine.slice_token->identity().slice)
        continue;
      cluster_.note("ships fed by another", machine.name);
      machine.options.source = first.address();
      return stop(machine);
    }
  }
}

void Nemesis::restore_a_ship(Machine& ship) {
  const auto backup = take_backup(cluster_, ship);
  if (!backup) return;
  cluster_.run_for(draw_span() / 8);
  take_down(ship);
  expect(restore(cluster_, ship, backup), "{} cannot be restored", ship.name);
  bring_back(ship);
}

// As the manual says for a promotion or a restore that has lost a slice. A ship with data brings it back,
// unless only a retired key has signed it.
bool Nemesis::replace_lost_tokens() {
  const auto holds_only_a_retired_keys_word = [](Machine& ship) {
    const SealedPtr held =
        ship.rotated_key && ship.node() != nullptr ? ship.node()->replica().newest() : nullptr;
    return held && !SignedSlice{held->position.slice, held->position.header}.signed_by(
                       KeyRing(ship.rotated_key->database_key(), ship.rotated_key->list()));
  };
  if (!cluster_.auditor.has_jumped() || cluster_.primary().node() == nullptr) return false;
  bool replaced = false;
  for (Machine& ship : cluster_.machines) {
    if (!ship.slice_token || knows_slice_of(cluster_, ship)) continue;
    if (ship.newest_held() != 0 && !holds_only_a_retired_keys_word(ship)) continue;
    cluster_.note("tokens of lost slices", ship.name);
    const std::string name = ship.slice_token->identity().slice_name;
    expect(sim::define_slice(cluster_, name, slices_[name]), "slice {} cannot be defined again", name);
    cluster_.stop(ship, Stop::kClean);
    if (ship.newest_held() != 0) wipe_machine(cluster_, ship);
    ship.slice_token = issue_token(cluster_, name);
    cluster_.start(ship);
    replaced = true;
  }
  return replaced;
}

// On the idle primary, so that no commit carries the change along.
void Nemesis::settle_slices() {
  for (const auto& [name, ranges] : slices_) expect(define_slice(name), "slice {} cannot be changed", name);
  const auto has_its_ranges = [&](Machine& ship) {
    if (!ship.slice_token) return true;
    const SnapshotPtr shown = cluster_.view(ship);
    return shown && slice_in(shown->label())->ranges() == slices_[ship.slice_token->identity().slice_name];
  };
  for (int left = 600; left > 0 && !std::ranges::all_of(cluster_.machines, has_its_ranges); --left)
    cluster_.run_for(500ms);
  expect(std::ranges::all_of(cluster_.machines, has_its_ranges) && cluster_.converge(),
         "a change of slice did not arrive:{}", cluster_.describe());
  leak_check_->expect_no_leak();
}

}  // namespace tidemark::sim
