// Whether a starting node may show its data: the start-up table of docs/history.md, as a pure function.
// A node asks again whenever a fact changes, until it is told to serve. Its callers do what it says.
#pragma once

#include <optional>
#include <string>

#include "history/position.h"
#include "history/witness.h"

namespace tidemark {

// What kept the store from opening.
enum class StoreDamage : uint8_t {
  kNone,
  kLog,    // it may open without the end of its log
  kWhole,  // it does not open even so
};

struct StartFacts {
  bool primary = false;  // the role that it starts in
  std::optional<WitnessRecord> witness;
  Path witness_file;            // for messages
  Path original;                // likewise, as in Witness
  bool same_directory = false;  // a primary's is the one of its last run, and no copy
  StoreDamage damage = StoreDamage::kNone;
  std::optional<Position> data;  // only its point and lineage count
  bool asking = false;           // the fleet may yet answer, and its time for that is not up
  std::optional<Point> vouched;  // what the primary has told a follower is current
};

enum class Start : uint8_t {
  kServe,
  kAsk,        // show nothing until the asking ends
  kLoad,       // show nothing until more data or a voucher has come
  kMend,       // show nothing until the fleet has made up for the log, or for a copied witness
  kFence,      // show nothing until an operator acts
  kCutLog,     // go back to the last sound version
  kStartOver,  // throw the data away, and take a snapshot
  kExit,
};

struct StartDecision {
  Start action = Start::kServe;
  std::string reason;  // why it does not serve
};

StartDecision decide_start(const StartFacts& facts);

// Why this data may lack a version that the node has shown.
Doubt doubt_of(const std::optional<WitnessRecord>& witness, const std::optional<Position>& data);

// No other node has them, so there is nothing to do but go on.
void report_lost_ids(const Error& damage);

}  // namespace tidemark
