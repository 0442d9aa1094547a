#pragma once

#include <cmath>
#include <filesystem>
#include <string>
#include <vector>

#include "workload/workload.h"

namespace tidemark::bench {

// Each scenario sets its own defaults, and offers the options that it uses.
struct Options {
  std::string workload = "freight";
  workload::Parameters trace{.seed = 1, .size_mb = 2000};
  double rate = 0;            // commits a second; 0 for the workload's full load
  uint64_t sampled_keys = 8;  // for each MB, at least; answers for these are checked

  // Nodes that the benchmark starts
  std::filesystem::path binary;
  std::filesystem::path directory;
  bool keep = false;
  std::vector<std::string> primary_options;
  std::vector<std::string> follower_options;
  std::vector<std::string> wrapper;
  unsigned members = 1;
  bool no_etcd = false;
  std::string member_link;  // empty for none
  unsigned followers = 0;
  std::string link = "fast";
  std::string link_kind;  // "packets" or "stream"; empty for packets where they can be had

  // Machines that they are spread over
  std::vector<std::string> machines;
  size_t machine = 0;        // this one
  size_t ship_machines = 0;  // the last of them; 0 to give each as many followers
  std::filesystem::path database;
  unsigned first_port = 7400;
  double patience_seconds = 60;

  // A small computer for each of them
  bool own_computers = false;
  unsigned cores = 2;
  double memory_percent = 4;
  bool roomy_primary = false;
  double primary_spare_mib = 256;  // its cap, beyond its cache
  double follower_spare_mib = 128;
  uint64_t disk_iops = 3000;
  uint64_t disk_mb_per_second = 125;
  bool free_writes = false;
  uint64_t primary_disk_iops = 0;
  std::filesystem::path primary_directory;  // for its disk's image; empty for `directory`
  double most_primary_disk_bytes = INFINITY;
  double most_follower_disk_bytes = INFINITY;
  bool shortcuts = false;
  std::filesystem::path kept;
  std::vector<std::string> parts;
  bool from_backup = false;
  bool kill_halfway = false;

  // Nodes that are already running
  std::string primary;
  std::string primary_fleet;
  std::filesystem::path token_file;
  std::filesystem::path password_file;
  std::vector<std::string> given_followers;  // ADDR or GROUP=ADDR
  std::vector<std::string> given_members;    // besides the primary
  std::string etcd_leader;
  unsigned valkey_threads = 0;  // none for no Valkey
  bool loaded = false;
  uint64_t skip = 0;

  double seconds = 20;
  double hold_seconds = 60;
  double give_up_seconds = 120;
  double peak = 3;  // times the full load
  double shifts = 1;
  double age_shifts = 0;
  double follow_shifts = 0;
  double warm_seconds = 0;
  double cycle_seconds = 0;
  double off_seconds = 300;
  double restart_gap_seconds = 15;
  bool paced = false;
  double lead_in_seconds = 0;
  std::string away = "cut";
  unsigned clients = 256;
  unsigned threads = 4;
  unsigned jobs = 2;
  uint64_t job_keys = 700;  // in each commit
  double changed_percent = 2;
  bool empties_first = false;
  uint64_t table_rows = 200'000;

  unsigned returning = 0;
  bool seed_at_once = false;
  bool slices = false;  // each ship holds one voyage
  unsigned at_sea = 0;  // further ships, which do
  std::string sea_link = "0.128/700,loss:0.5,queue:1000";
  std::string ship_pace = "10s";
  std::string shared_rate;       // of a ship's followers; empty for none
  std::vector<double> absences;  // in shifts; the ships get these, and others between them
  double return_gap_seconds = 0;
  double slow_fraction = 0;
  std::string shortage = "link:5";
  double slow_after_seconds = 0;
  double relay_kill_fraction = 0;
  bool kill_primary = false;
  bool calm_first = false;  // a return without the faults
  double kill_after_seconds = 1.5;

  bool outlasts_primary = false;  // which someone else may restart
  bool follows_primary = false;
  std::string fault = "kill";
  unsigned trials = 30;
  bool with_etcd_leader = false;

  std::string listen;
  std::string target;
  std::string network = "10.200.0";
  unsigned mtu = 1500;
};

}  // namespace tidemark::bench
