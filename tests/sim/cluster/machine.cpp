#include "sim/cluster/machine.h"

#include "history/new_database.h"
#include "replica/offline/offline.h"
#include "support/witnessed.h"

namespace tidemark::sim {

const Founding& Founding::of(Geometry geometry) {
  static std::map<uint32_t, Founding> made;
  if (!made.contains(geometry.page_size)) {
    auto disk = std::make_unique<SimDisk>();
    SimClock clock;
    SeededRandom random(0);
    init_database({*disk, clock, random}, {kDataDirectory, kStateDirectory}, geometry);
    const PrimaryKey key = read_primary_key(*disk, kDataDirectory / kKeyFile);
    made.emplace(geometry.page_size,
                 Founding{std::move(disk), key, key.own_token(), key.issue("fleet", random)});
  }
  return made.at(geometry.page_size);
}

void Founding::install(SimDisk& on) const {
  on.copy_tree(*disk, "/", "/");
  mark_as_new(on, key);
}

Machine::Machine(std::string name, const Settings& settings, SimScheduler& scheduler, SimNetwork& network,
                 uint64_t seed, std::function<void(Machine&)> ran)
    : name(std::move(name)),
      disk(~seed),
      clock(scheduler.clock()),
      settings_(settings),
      scheduler_(scheduler),
      network_(network),
      random_(seed),
      ran_(std::move(ran)) {
  disk.set_wait([this](DiskOperation::Kind kind) {
    const bool syncs = kind == DiskOperation::Kind::kSync || kind == DiskOperation::Kind::kSyncDirectory;
    if (syncs || random_.chance(settings_.slow_disk_chance))
      scheduler_.sleep(random_.between({}, settings_.longest_sync / (syncs ? 2 : 20)));
  });
}

Machine::~Machine() {
  if (node_) stop(Stop::kKill);
}

void Machine::boot() {
  TIDEMARK_CHECK(!node_);
  began_with_copy_ = has_copy;
  ++life_;
  const Founding& founding = Founding::of(settings_.geometry);
  process_.emplace(scheduler_, [this] { ran_(*this); });
  const Token& token = slice_token ? *slice_token : founding.follower_token;
  attachment_ = network_.attach(name, is_primary ? founding.primary_token : token);
  options.directory = kDataDirectory;
  options.state_directory = kStateDirectory;
  if (options.name.empty()) options.name = name;
  options.store = settings_.store;
  options.replica = settings_.replica;
  options.fleet = settings_.fleet;
  options.token = token.text();
}

const PrimaryKey& Machine::primary_key() const {
  return rotated_key ? *rotated_key : Founding::of(settings_.geometry).key;
}

void Machine::put_key_back() {
  const Path file = kDataDirectory / kKeyFile;
  if (rotated_key && disk.exists(file) && read_file(disk, file) != rotated_key->text())
    replace_file(disk, file, rotated_key->text());
}

void Machine::start() {
  boot();
  if (coordinator != nullptr || !members.empty()) {
    node_ =
        open_member(environment(), *process_, *attachment_, coordinator,
                    {options, "region", primary_key().text(), options.advertise, name + ":7400", "",
                     group_tuning, members, [this](Disk& /*disk*/, const Path& /*file*/) { return speed; }});
    return;
  }
  put_key_back();
  node_ = is_primary ? open_primary(environment(), *process_, *attachment_, options)
                     : open_follower(environment(), *process_, *attachment_, options);
  began_with_copy_ |= !is_primary && status().label.version != 0;
  if (is_primary || first_restore_id != 0) return;
  const PublicKey key = Founding::of(settings_.geometry).key.public_key();
  first_restore_id = witnessed_on(disk, kStateDirectory, kDataDirectory, key).value().restore_id;
}

FleetAccess Machine::start_command(std::function<void(const std::function<bool()>&)> wait_until) {
  boot();
  attachment_.reset();
  attachment_ = network_.attach(name, Founding::of(settings_.geometry).primary_token);
  return {environment(), *process_, *attachment_, std::chrono::seconds(20), std::move(wait_until)};
}

void Machine::stop(Stop how) {
  ++life_;
  if (how != Stop::kClean) disk.halt();
  if (how == Stop::kKill) network_.cut(name);
  if (how == Stop::kPowerLoss) network_.power_off(name);
  earlier_snapshots_ = extra_snapshots();
  earlier_version_ = newest_held();
  snapshots.clear();
  download.reset();
  upload.reset();
  node_.reset();
  if (process_) process_->kill();
  how == Stop::kPowerLoss ? disk.crash() : disk.restart();
  disk.set_fault_hook({});
  failing = false;
}

uint64_t Machine::extra_snapshots() const {
  const uint64_t applied = node_ ? status().snapshots_applied : 0;
  return earlier_snapshots_ + applied - (applied > 0 && !began_with_copy_ ? 1 : 0);
}

void Machine::flush(const Path& directory) {
  if (!disk.exists(directory)) return;
  for (const Path& file : disk.files(directory)) disk.open(file, Open::kRead)->sync();
  disk.sync_directory(directory);
}

}  // namespace tidemark::sim
