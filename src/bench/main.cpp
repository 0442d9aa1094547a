// Every scenario and its options. `tidemark bench` runs this program, with its limits raised and SIGPIPE
// ignored.
#include <CLI/CLI.hpp>
#include <set>

#include "bench/private_network.h"
#include "bench/scenarios/scenarios.h"
#include "io/cores.h"
#include "io/first_process.h"
#include "io/local_path.h"

namespace tidemark::bench {
namespace {

// A subcommand. The chained calls add the groups of options that it takes.
class Scenario {
 public:
  Scenario(CLI::App& parent, const std::string& name, const std::string& summary, void (*body)(Rig&),
           Options defaults)
      : options_(std::move(defaults)), body_(body), app_(parent.add_subcommand(name, summary)) {
    app_->option_defaults()->always_capture_default();
    if (body != nullptr) add_common();
  }

  template <class Value>
  Scenario& with(const std::string& name, Value Options::* member, const std::string& help) {
    if constexpr (std::is_same_v<Value, bool>) {
      app_->add_flag(name, options_.*member, help);
    } else if constexpr (std::is_arithmetic_v<Value>) {
      app_->add_option(name, options_.*member, help)
          ->check(CLI::Validator(CLI::NonNegativeNumber).description(""));
    } else if constexpr (std::is_same_v<Value, std::filesystem::path>) {
      app_->add_option(name, options_.*member, help)->check(url_problem);
    } else {
      app_->add_option(name, options_.*member, help);
    }
    return *this;
  }
  Scenario& with_seconds() {
    app_->add_option("--seconds", options_.seconds, "How long to measure")->check(positive());
    return *this;
  }
  Scenario& with_link() {
    app_->add_option("--link-kind", options_.link_kind,
                     body_ == nullptr ? "With packets, this machine must forward and masquerade them"
                                      : "The default is packets, where the system allows them")
        ->check(CLI::IsMember({"packets", "stream"}));
    return with("--link", &Options::link,
                "fast, ship, lossy-ship, geostationary or Mbit/ms, and changes as in 20/250,loss:1");
  }
  Scenario& with_hold() {
    return with_link().with("--hold", &Options::hold_seconds, "Seconds that a follower must stay in step");
  }
  Scenario& with_absence() {
    app_->add_option("--away", options_.away, "How the follower is lost")
        ->check(CLI::IsMember({"cut", "silence", "kill"}));
    return with_hold()
        .with("--shifts", &Options::shifts, "Time away; a week is 28")
        .with("--paced", &Options::paced, "Commit at full load meanwhile, not as fast as the primary can")
        .with("--lead-in", &Options::lead_in_seconds,
              "Do so only for this many seconds at the end, which then give the calm latency");
  }
  Scenario& with_lead_in() {
    return with(
        "--lead-in", &Options::lead_in_seconds,
        "Seconds of full load that end it; before them, commits go as fast as they can. 0 for real time");
  }
  Scenario& with_depots() { return with("--followers", &Options::followers, "Other followers, which stay"); }
  Scenario& with_computers() {
    return with("--memory-percent", &Options::memory_percent,
                "The follower gets this much of the data plus 128 MiB, and the primary twice that; 0 for no "
                "cap")
        .with("--roomy-primary", &Options::roomy_primary, "No such cap for the primary")
        .with("--spare-mb", &Options::follower_spare_mib, "In place of the follower's 128 MiB")
        .with("--cores", &Options::cores, "The follower's; 0 for all")
        .with("--disk-iops", &Options::disk_iops, "The follower's disk, each way; 0 for no limit")
        .with("--disk-mb-s", &Options::disk_mb_per_second, "Likewise")
        .with("--primary-disk-iops", &Options::primary_disk_iops, "Slows the primary's disk too");
  }
  Scenario& with_ships() {
    prepare_ = prepare_convoy;
    app_->add_option("--absences", options_.absences,
                     "In place of --shifts, joined by commas. Ships get these and others between them, so "
                     "0.028,28 is from ten minutes to a week")
        ->delimiter(',')
        ->check(positive());
    return with("--followers", &Options::followers, "Followers to start; those that stay are relays")
        .with("--returning", &Options::returning, "How many of them are ships")
        .with("--shifts", &Options::shifts, "The last ship's time away")
        .with_lead_in()
        .with("--return-gap", &Options::return_gap_seconds,
              "Ships return one by one, this many seconds apart")
        .with("--kill-relays", &Options::relay_kill_fraction,
              "Freeze this fraction of them during the return")
        .with("--kill-primary", &Options::kill_primary, "And the primary of a group")
        .with("--kill-after", &Options::kill_after_seconds, "Seconds into the return")
        .with("--slow-relays", &Options::slow_fraction, "Slow this fraction of them during the return")
        .with(
            "--slow", &Options::shortage,
            "How: link:MBIT to all its followers, processor:SHARE of each 0.1 s, processor:SHARE/SECONDS, or "
            "in a crowd disk:OPERATIONS")
        .with("--slow-after", &Options::slow_after_seconds, "Seconds into the return")
        .with("--calm-first", &Options::calm_first, "The ships first leave and return without those faults")
        .with_machines()
        .with_group()
        .with_hold()
        .with_seconds();
  }
  Scenario& with_machines() {
    CLI::Option* machines =
        app_->add_option(
                "--machines", options_.machines,
                "Names or addresses, joined by commas. Run the same command on each; the first drives")
            ->delimiter(',');
    const auto add = [&](const std::string& name, auto& value, const std::string& help) {
      return app_->add_option(name, value, help)->needs(machines);
    };
    add("--machine", options_.machine, "Which of them this is, from 0");
    add("--ship-machines", options_.ship_machines,
        "The last so many run the ships; 0 shares all followers out evenly");
    add("--database", options_.database, "A copy of one directory that `tidemark init` made")
        ->check(CLI::ExistingDirectory);
    add("--password-file", options_.password_file, "For every node")->check(CLI::ExistingFile);
    add("--port", options_.first_port, "The first that each machine listens on")
        ->check(CLI::Range(1, 65'535).description(""));
    add("--patience", options_.patience_seconds, "Seconds that a machine may be late or silent")
        ->check(CLI::Range(3, 86'400).description(""));
    add("--mtu", options_.mtu,
        "A link's largest packet; larger ones than 1500 spare the machines' processors")
        ->check(CLI::Range(576, 65'000).description(""));
    return *this;
  }
  Scenario& with_shortcuts() {
    return with("--shortcuts", &Options::shortcuts,
                "Load in key order, fold hurried commits, and copy the primary's files or seed at rest");
  }
  Scenario& prepared_by(void (*prepare)(Options&)) {
    prepare_ = prepare;
    return *this;
  }
  Scenario& with_connections(const std::string& help) {
    app_->add_option("--clients", options_.clients, help)->check(positive());
    return with_seconds();
  }
  Scenario& with_parts(const std::vector<std::string>& names) {
    app_->add_option("--parts", options_.parts, "What to measure, joined by commas")
        ->delimiter(',')
        ->check(CLI::IsMember(names));
    return *this;
  }
  Scenario& with_field_parts() {
    prepare_ = prepare_field;
    with_parts({"return", "following", "cold", "restarts", "primary-restarts", "space"});
    app_->get_option("--give-up")
        ->description("Seconds to wait for a follower; 0 for 120, and 10 more for each GB");
    return with_absence()
        .with_seconds()
        .with_computers()
        .with("--primary-dir", &Options::primary_directory,
              "Where the primary's disk lies; if empty, in --dir")
        .with("--age", &Options::age_shifts,
              "Shifts of churn before anything is measured, as fast as they go")
        .with("--cycle", &Options::cycle_seconds,
              "Follow on for up to this many seconds, to see a whole cycle of the cleaner")
        .with("--off", &Options::off_seconds, "Seconds for which the part 'cold' switches the follower off")
        .with("--restart-gap", &Options::restart_gap_seconds,
              "Seconds of load before each kill and power loss");
  }
  Scenario& with_clients() {
    app_->add_option("--clients", options_.clients, "Connections")->check(positive());
    app_->add_option("--threads", options_.threads, "Threads that drive them")->check(positive());
    return with_seconds();
  }
  Scenario& with_group() {
    app_->add_option("--members", options_.members,
                     "2 for a pair; 3 or 5 for a group, with three etcd servers from PATH")
        ->check(CLI::IsMember({1, 2, 3, 5}).description(""));
    return with("--no-etcd", &Options::no_etcd, "Run 3 or 5 members without etcd, as a pair runs")
        .with("--member-link", &Options::member_link, "A link between the members, as Mbit/ms: 1000/100");
  }
  Scenario& with_faults() {
    app_->add_option("--fault", options_.fault,
                     "What befalls the primary; with outside, the benchmark waits for it")
        ->check(CLI::IsMember({"kill", "freeze", "switchover", "outside"}));
    return with("--trials", &Options::trials, "Changes of primary")
        .with("--with-etcd-leader", &Options::with_etcd_leader, "etcd's leader is lost at the same moment")
        .with("--member", &Options::given_members, "With --primary, the running standbys");
  }
  Scenario& with_given_nodes() {
    CLI::Option* primary = app_->add_option("--primary", options_.primary,
                                            "Use this running, empty primary instead of starting one");
    const auto add = [&](const std::string& name, auto& value, const std::string& help) {
      return app_->add_option(name, value, help)->needs(primary);
    };
    add("--follower", options_.given_followers, "Its running followers, as ADDR or GROUP=ADDR");
    add("--primary-fleet", options_.primary_fleet,
        "Its fleet address, for followers that the benchmark starts");
    add("--token-file", options_.token_file, "Their token")->check(url_problem)->check(CLI::ExistingFile);
    add("--password-file", options_.password_file, "The running nodes' password")
        ->check(url_problem)
        ->check(CLI::ExistingFile);
    app_->add_flag("--loaded", options_.loaded, "It holds this workload's load already")->needs(primary);
    add("--skip", options_.skip, "And this many commits of the run");
    return *this;
  }

  [[nodiscard]] bool chosen() const { return app_->parsed(); }

  int run() {
    Report report;
    std::optional<Machines> machines;
    std::optional<Rig> rig;
    try {
      parse_link_shape(options_.link);
      if (body_ == nullptr) {
        serve_link(options_, report);
      } else {
        if (prepare_ != nullptr) prepare_(options_);
        choose_link_kind(report);
        machines.emplace(options_, shared_settings());
        rig.emplace(options_, report, *machines);
        if (options_.keep) report.step("the nodes' files stay in {}", rig->deployment.scratch().string());
        run_body(*rig);
        rig->conclude();
      }
    } catch (const std::exception& error) {
      report.problem(error.what());
    }
    if (machines) machines->leave(report.first_problem());
    rig.reset();
    report.finish(app_->get_name());
    return report.failed() ? 1 : 0;
  }

 private:
  static CLI::Validator positive() { return CLI::Validator(CLI::PositiveNumber).description(""); }

  // The options, but those that name a machine or its files.
  [[nodiscard]] std::string shared_settings() const {
    static const std::set<std::string> own{"--machine",  "--dir",           "--keep", "--binary",
                                           "--database", "--password-file", "--wrap"};
    std::string settings;
    for (const CLI::Option* option : app_->get_options()) {
      if (option->count() > 0 && !own.contains(option->get_name()))
        settings += fmt::format("{}={}\n", option->get_name(), fmt::join(option->results(), ","));
    }
    return settings;
  }

  void choose_link_kind(Report& report) {
    std::string& kind = options_.link_kind;
    if (kind.empty() && options_.link == "fast") kind = "stream";
    if (kind.empty() && options_.machines.size() > 1) kind = "packets";
    if (kind != "stream" && options_.machines.size() <= 1) {
      const auto refusal =
          options_.primary.empty() ? enter_private_network() : "the nodes are already running";
      if (refusal && kind == "packets") fail(Code::kInvalid, "no link can carry packets: {}", *refusal);
      if (refusal) report.step("the link is a TCP relay, which flatters: {}", *refusal);
      kind = refusal ? "stream" : "packets";
    }
    report.headline("link", options_.link);
    report.headline("link_kind", kind);
    if (kind == "packets") report.headline("default_tcp", default_congestion_control());
  }

  // A node's own last words explain a failure better than a client's lost connection does.
  void run_body(Rig& rig) const {
    try {
      body_(rig);
    } catch (const Error&) {
      rig.pass_time(0.1);
      throw;
    }
  }

  void add_common() {
    options_.binary = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidemark");
    options_.directory = std::filesystem::temp_directory_path();
    const std::vector<std::string_view> names = workload::names();
    app_->add_option("--workload", options_.workload)
        ->check(CLI::IsMember(std::vector<std::string>(names.begin(), names.end())));
    app_->add_option("--size-mb", options_.trace.size_mb, "Keys and values to load")->check(positive());
    app_->add_option("--seed", options_.trace.seed);
    with("--rate", &Options::rate, "Commits a second at full load; 0 for the workload's own");
    with("--give-up", &Options::give_up_seconds, "Seconds to wait for a follower");
    with("--dir", &Options::directory, "Where the nodes' scratch directory goes; choose a real disk");
    with("--keep", &Options::keep, "Leave the nodes' data and logs there");
    with("--binary", &Options::binary, "The tidemark program to measure");
    with("--primary-option", &Options::primary_options, "For the primary: --primary-option=--cache-mb=200");
    with("--follower-option", &Options::follower_options, "For each follower: --follower-option=--pace=1s");
    app_->add_option("--wrap", options_.wrapper,
                     "A command to start each node under, its words joined by commas")
        ->delimiter(',');
  }

  Options options_;
  void (*prepare_)(Options&) = nullptr;
  void (*body_)(Rig&);
  CLI::App* app_;
};

void add_scenarios(CLI::App& app, std::deque<Scenario>& all) {
  const auto add = [&](const char* name, const char* summary, void (*body)(Rig&),
                       Options defaults) -> Scenario& {
    return all.emplace_back(app, name, summary, body, std::move(defaults));
  };
  add("demo", "A small catch-up in real time", catch_up,
      {.trace = {.size_mb = 100}, .followers = 2, .link = "ship", .hold_seconds = 5, .paced = true})
      .with_absence()
      .with_depots();
  add("catch-up", "A follower returns over a link after a shift away", catch_up, {.link = "ship"})
      .with_absence()
      .with_depots()
      .with_group()
      .with_given_nodes();
  add("field", "The same with little memory and a slow disk, and what following costs. Needs root", field,
      {.trace = {.size_mb = 12'000},
       .link = "lossy-ship",
       .own_computers = true,
       .parts = {"return", "following", "restarts", "primary-restarts", "space"},
       .seconds = 60,
       .give_up_seconds = 0,
       .follow_shifts = 1,
       .lead_in_seconds = 10})
      .with_field_parts()
      .with("--follow", &Options::follow_shifts, "Shifts to follow in real time before leaving");
  add("real-size", "The field case at up to 200 GB, which it sets up by short cuts. Needs root", field,
      {.trace = {.size_mb = 20'000},
       .link = "lossy-ship",
       .own_computers = true,
       .primary_spare_mib = 1024,
       .primary_directory = "/dev/shm",
       .shortcuts = true,
       .parts = {"return", "following", "cold", "restarts"},
       .seconds = 90,
       .give_up_seconds = 0,
       .age_shifts = 0.1,
       .warm_seconds = 60,
       .cycle_seconds = 900,
       .lead_in_seconds = 60})
      .with_field_parts()
      .with("--warm", &Options::warm_seconds, "Seconds to follow in real time before leaving")
      .with("--kept", &Options::kept, "A folder to start from; if it is empty, the set-up is kept there")
      .with("--from-backup", &Options::from_backup,
            "The follower returns as a restored backup, which was taken when it left")
      .with("--kill-halfway", &Options::kill_halfway, "It is killed once half of its delta has arrived");
  add("depot", "An empty follower of the field case is seeded over 1 Gbit/s. Needs root", seed_depot,
      {.trace = {.size_mb = 20'000},
       .link = "1000/2",
       .link_kind = "stream",
       .own_computers = true,
       .primary_spare_mib = 1024,
       .primary_directory = "/dev/shm",
       .shortcuts = true,
       .hold_seconds = 10,
       .give_up_seconds = 0,
       .age_shifts = 0.1})
      .prepared_by(prepare_field)
      .with_hold()
      .with_computers()
      .with("--primary-dir", &Options::primary_directory,
            "Where the primary's disk lies; if empty, in --dir");
  add("member-copy", "A member that has lost its disk copies the database from its group", copy_to_member,
      {.members = 3, .give_up_seconds = 3600})
      .with_group()
      .with_shortcuts();
  add("seed", "An empty follower gets in step over a link", seed_over_link,
      {.link = "ship", .give_up_seconds = 900})
      .with_hold()
      .with_given_nodes();
  add("live", "Commit latency, lag and cost under a steady load", live_lag, {.followers = 1, .seconds = 60})
      .with("--followers", &Options::followers, "Followers to start")
      .with_link()
      .with_seconds()
      .with_group()
      .with_given_nodes();
  add("peak", "Lag under more load than followers can apply, and after it", peak,
      {.followers = 1, .seconds = 30, .hold_seconds = 10})
      .with("--followers", &Options::followers, "Followers to start")
      .with("--times", &Options::peak, "The peak, as a multiple of the full load")
      .with("--hold", &Options::hold_seconds, "Seconds that a follower must stay in step")
      .with_seconds()
      .with_given_nodes();
  add("commits", "Durable commits from clients that each wait for their reply", commit_rate, {})
      .with("--followers", &Options::followers, "Followers to start")
      .with_clients()
      .with_group()
      .with("--etcd-leader", &Options::etcd_leader,
            "Also measure this running etcd, and leave 100,000 keys in it")
      .with("--valkey", &Options::valkey_threads,
            "Take turns with valkey-server from PATH, which gets this many I/O threads")
      .with_given_nodes();
  add("batch-job", "What jobs that insert scattered keys cost the commits beside them. Needs root", batch_job,
      {.trace = {.size_mb = 3000},
       .sampled_keys = 100,
       .own_computers = true,
       .cores = 0,
       .memory_percent = 2,
       .clients = 6})
      .with_connections("Connections that share the ordinary load")
      .with("--jobs", &Options::jobs, "Connections that insert")
      .with("--job-keys", &Options::job_keys, "Keys in each of their commits")
      .with("--memory-percent", &Options::memory_percent, "The cache is twice this much of the data")
      .with("--disk-iops", &Options::disk_iops, "Each member's disk, each way; 0 for no limit")
      .with("--spare-mb", &Options::primary_spare_mib, "Each member's memory beyond its cache")
      .with("--free-writes", &Options::free_writes, "Limit only its reads")
      .with_group();
  add("wide", "Commits of many scattered keys into a small cache, beside a light client", wide_commits,
      {.trace = {.size_mb = 200},
       .sampled_keys = 500,
       .primary_options = {"--cache-mb=32"},
       .seconds = 10,
       .jobs = 6,
       .job_keys = 12'000})
      .with("--jobs", &Options::jobs, "Connections that insert")
      .with("--job-keys", &Options::job_keys, "Keys in each of their commits")
      .with_seconds();
  add("reload", "What followers pay when every record is put again, and few differ", reload,
      {.trace = {.size_mb = 300}, .link = "ship"})
      .with_link()
      .with("--changed", &Options::changed_percent, "Percent of the records that differ")
      .with("--job-keys", &Options::job_keys, "Records in each commit")
      .with("--empty-first", &Options::empties_first, "Each commit deletes its range before it fills it");
  add("refill", "What a ship pays when its slice's table is emptied and filled again while it is away",
      refill, {.trace = {.size_mb = 100}, .link = "ship", .seconds = 60})
      .with_link()
      .with_seconds()
      .with("--rows", &Options::table_rows, "Rows in the table")
      .with("--changed", &Options::changed_percent, "Percent of them that differ");
  add("restore", "What followers pay when the primary is restored to an earlier backup", restore,
      {.trace = {.size_mb = 1000}, .followers = 2, .link = "ship", .shifts = 1.0 / 36})
      .with_link()
      .with("--followers", &Options::followers, "Followers to start")
      .with("--shifts", &Options::shifts, "How far it goes back; the default stands for ten minutes")
      .with("--age", &Options::age_shifts, "Shifts of commits before the backup");
  add("slow-primary", "When a group replaces a primary that lacks processor time or disk. Needs root",
      slow_primary,
      {.trace = {.size_mb = 100},
       .members = 3,
       .own_computers = true,
       .cores = 0,
       .memory_percent = 0,
       .shortage = "processor:0.1",
       .follows_primary = true})
      .with("--shortage", &Options::shortage, "processor:SHARE, or disk:OPERATIONS a second")
      .with_seconds();
  add("rejoin", "A group's hurried commits, and what a member's return costs its commits", rejoin,
      {.members = 2, .seconds = 10, .follows_primary = true})
      .with("--shifts", &Options::shifts, "Hurried before the member is lost, and again while it is away")
      .with_group()
      .with_seconds();
  add("overload", "How evenly a primary serves connections that offer more than it can take", overload,
      {.trace = {.size_mb = 200}, .cores = 1, .clients = 64})
      .prepared_by(prepare_overload)
      .with_connections("Connections that send all they can")
      .with("--cores", &Options::cores, "That the members share; 0 for all")
      .with_group();
  add("crash",
      "How long a primary takes to serve after a kill: after the load, and after --seconds of commits", crash,
      {.seconds = 18})
      .with_seconds();
  add("forward", "Requests through a follower beside the primary, and through one whose link is full",
      forwarding,
      {.trace = {.size_mb = 100},
       .link = "0.128/700,loss:0.5,queue:1000",
       .parts = {"near", "sea"},
       .seconds = 20})
      .with_parts({"near", "sea"})
      .with_link()
      .with_clients();
  add("wake", "How soon a commit wakes one of many clients that are blocked in CHANGES", wake,
      {.trace = {.size_mb = 200}, .seconds = 5, .clients = 8000})
      .with("--clients", &Options::clients, "Blocked connections")
      .with_seconds();
  add("takeover", "The pause in commits when a group changes its primary, after --seconds of calm", takeover,
      {.trace = {.size_mb = 100},
       .members = 3,
       .followers = 20,
       .seconds = 10,
       .hold_seconds = 1,
       .follows_primary = true})
      .with("--followers", &Options::followers, "Followers to start")
      .with_group()
      .with_faults()
      .with_seconds()
      .with_given_nodes();
  add("reads", "Point reads on a follower that is applying the live stream", point_reads,
      {.sampled_keys = 800, .seconds = 10, .threads = usable_cores()})
      .with_clients()
      .with_given_nodes();
  add("neighbours", "What scans, pipelines, large values and cold reads cost readers of hot keys", neighbours,
      {.sampled_keys = 800, .seconds = 3, .clients = 16, .threads = 2})
      .with_clients();
  add("load", "Bulk load, and the disk space that it takes", bulk_load, {.shifts = 0})
      .with("--shifts", &Options::shifts, "Churn to follow it; a week is 28")
      .with_given_nodes();
  add("import", "Import of an unsorted and a sorted file, and export", import_and_export, {});
  add("archive", "An archive under load: its age, its room, its cost to commits, and restores", keep_archive,
      {.seconds = 600})
      .with_seconds();
  add("encryption", "What encryption adds to backup, verify and restore", encryption,
      {.workload = "uniform", .trace = {.size_mb = 300}, .trials = 7})
      .with("--trials", &Options::trials, "Runs of each command, each way");
  add("requests", "Ranges, conditions, large values, restarts, backup, restore, verify and a purge",
      other_requests, {})
      .with_seconds();
  add("fleet", "A tree of relays, with a crowd of ships returning at once", fleet,
      {.trace = {.size_mb = 100}, .followers = 20, .link = "ship", .hold_seconds = 10, .returning = 6})
      .with("--followers", &Options::followers, "Followers to start; those that stay are relays")
      .with("--returning", &Options::returning, "How many of them are ships")
      .with("--shifts", &Options::shifts, "The ships' time away")
      .with("--kill-relays", &Options::relay_kill_fraction, "Then kill this fraction of the relays")
      .with("--kill-primary", &Options::kill_primary, "Then kill and restart the primary")
      .with_group()
      .with_hold()
      .with_seconds();
  add("convoy", "A fleet is seeded, and its ships leave one by one and return together", convoy,
      {.trace = {.size_mb = 100}, .followers = 16, .link = "ship,loss:0.5", .returning = 4})
      .with_ships()
      .with_shortcuts()
      .with("--seed-at-once", &Options::seed_at_once,
            "Do not time one follower's seeding first, which takes minutes")
      .with("--at-sea", &Options::at_sea,
            "Further ships that hold slices, as in at-sea; needs --workload voyages");
  add("crowd", "Ships return together to a few relays, all as in the field case. Needs root", convoy,
      {.trace = {.size_mb = 12'000},
       .primary_options = {"--max-children=2"},
       .followers = 12,
       .link = "lossy-ship",
       .own_computers = true,
       .lead_in_seconds = 60,
       .returning = 10,
       .seed_at_once = true})
      .with_ships()
      .with_shortcuts()
      .with_computers();
  add("at-sea", "Ships that each hold one voyage's slice return together over thin links", convoy,
      {.workload = "voyages",
       .sampled_keys = 100,
       .followers = 310,
       .link = "0.128/700,loss:0.5,queue:1000",
       .seconds = 60,
       .returning = 300,
       .slices = true})
      .with_ships()
      .with("--pace", &Options::ship_pace, "The ships'");
  add("urgent", "A ship returns over a thin link with a small urgent slice beside a large one. Takes an hour",
      urgent_slice,
      {.workload = "one-voyage",
       .trace = {.size_mb = 3000},
       .link = "0.128/700,loss:0.5,queue:1000",
       .give_up_seconds = 5400})
      .prepared_by(prepare_urgent_slice)
      .with_hold()
      .with("--shifts", &Options::shifts, "Its time away")
      .with("--pace", &Options::ship_pace, "Its followers'")
      .with("--max-rate", &Options::shared_rate, "That they share, such as 128kbit; by default none");
  add("returns", "A running follower's returns after a shift and after faults, until SIGINT", returns,
      {.outlasts_primary = true})
      .with("--shifts", &Options::shifts, "Its time away")
      .with_given_nodes();
  add("link", "The shaped link alone. SIGUSR1 cuts it, SIGUSR2 restores it", nullptr,
      {.link = "ship", .listen = "127.0.0.1:0"})
      .with("--listen", &Options::listen, "Where to take connections")
      .with("--to", &Options::target, "Where they lead; without it, an HTTP proxy for a follower's --proxy")
      .with("--network", &Options::network, "The first three numbers of a packet link's own addresses")
      .with("--mtu", &Options::mtu,
            "Its largest packet; larger ones than 1500 spare the machines' processors")
      .with_link();
}

int run(int argc, const char* const* argv) {
  let_signals_end_first_process();
  CLI::App app("Measures real processes, and checks their answers against the workload's trace.",
               "tidemark bench");
  app.require_subcommand(1);
  app.footer("Example: tidemark bench catch-up --size-mb 200 --hold 10");
  std::deque<Scenario> scenarios;
  add_scenarios(app, scenarios);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    if (argc == 1) std::cerr << app.help();
    return app.exit(error) == 0 ? 0 : 2;
  }
  return std::ranges::find_if(scenarios, &Scenario::chosen)->run();
}

}  // namespace
}  // namespace tidemark::bench

int main(int argc, char** argv) { return tidemark::bench::run(argc, argv); }
