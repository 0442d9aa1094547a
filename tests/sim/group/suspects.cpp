#include "sim/group/suspects.h"

namespace tidemark::sim {

Suspects::Suspect& Suspects::accuse(const Machine& machine) {
  Suspect& suspect = suspects_[machine.name];
  suspect.horizon = region_.acknowledged() + region_.settings.clients + 1;
  return suspect;
}

bool Suspects::sound(Machine& machine, const Suspect& suspect) {
  if (clones_.contains(machine.name) || machine.node() == nullptr || machine.disk.halted()) return false;
  return machine.status().label.version > suspect.horizon && row_of(machine, machine).counts;
}

void Suspects::review() {
  if (resizing_ && region_.all_count()) resizing_ = false;
  for (Machine& machine : region_.members) {
    if (taking_over_ != nullptr && taking_over_ != &machine) {
      accuse(machine).outdone = true;
    } else if (const auto found = suspects_.find(machine.name);
               found != suspects_.end() && sound(machine, found->second)) {
      suspects_.erase(found);
    }
  }
  if (taking_over_ != nullptr && (*answered_ || taking_over_->life() != in_life_)) taking_over_ = nullptr;
}

bool Suspects::none() {
  review();
  return suspects_.empty();
}

bool Suspects::admit(const Machine& machine) {
  review();
  const bool smaller =
      std::ranges::any_of(suspects_, [](const auto& each) { return each.second.from_smaller; });
  const size_t tolerance = region_.members.size() >= 5 && !smaller ? 2 : 1;
  if (resizing_ || suspects_.size() + (suspects_.contains(machine.name) ? 0 : 1) > tolerance) return false;
  accuse(machine);
  stranger_ |= strangers_allowed_;
  return true;
}

bool Suspects::take_snapshot(const Machine& machine) {
  review();
  if (machine.disk.halted()) return false;
  region_.note("snapshots of machines", machine.name);
  Image& image = snapshots_[machine.name].emplace_back();
  image.disk.copy_tree(machine.disk, "/", "/");
  image.of_smaller = resizing_;
  return true;
}

const SimDisk& Suspects::any_snapshot(const Machine& machine) {
  const Image& image = region_.random.pick(snapshots_[machine.name]);
  if (!strangers_allowed_ || (region_.random.chance(0.8) && (!image.of_smaller || suspects_.size() == 1))) {
    accuse(machine).from_smaller |= image.of_smaller;
    return image.disk;
  }
  region_.note("empty disks in place of a snapshot", machine.name);
  return empty_;
}

bool Suspects::roll_back(Machine& machine) {
  if (!snapshots_.contains(machine.name) || !admit(machine)) return false;
  region_.note("rollbacks", machine.name);
  region_.put_back(machine, any_snapshot(machine));
  return true;
}

Machine* Suspects::clone(Machine& original, const std::vector<std::string>& fooled) {
  if (clones_.contains(original.name) || !snapshots_.contains(original.name) || !admit(original))
    return nullptr;
  accuse(original).outdone = true;
  return clones_[original.name] = &region_.start_clone(original, any_snapshot(original), fooled);
}

void Suspects::end_clone(Machine& original, bool keep_clone) {
  const auto ended = clones_.extract(original.name);
  if (!ended) return;
  accuse(original);
  region_.stop_clone(*ended.mapped());
  if (!keep_clone) return;
  region_.note("clones kept", original.name);
  region_.put_back(original, ended.mapped()->disk);
  region_.start(original);
}

void Suspects::end_clones() {
  for (Machine& machine : region_.members) end_clone(machine, region_.random.chance(0.3));
}

void Suspects::allow_strangers(bool allowed) {
  strangers_allowed_ = allowed;
  snapshots_.clear();
}

bool Suspects::may_take_over(const Machine& machine) {
  review();
  if (machine.node() == nullptr) return false;
  if (!is_pair()) return true;
  const auto suspect = suspects_.find(machine.name);
  return !resizing_ && taking_over_ == nullptr && (suspect == suspects_.end() || !suspect->second.outdone);
}

void Suspects::take_over(Machine& machine, bool force, Done<void> done) {
  region_.note(force ? "takeovers forced" : "takeovers asked for", machine.name);
  if (force || is_pair()) taking_over_ = &machine;
  in_life_ = machine.life();
  answered_ = std::make_shared<bool>();
  machine.node()->takeover(force, [answered = answered_, done = std::move(done)](auto result) mutable {
    *answered = true;
    done(std::move(result));
  });
}

}  // namespace tidemark::sim
