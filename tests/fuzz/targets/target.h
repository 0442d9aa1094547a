// A parser to fuzz. For any input it must return or throw Error: no abort, hang, or stray memory access.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace tidemark::fuzz {

using Samples = std::vector<std::string>;

struct Target {
  std::function<Samples()> samples;  // valid inputs to start from
  std::function<void(Bytes)> parse;

  // Returns whether the input was accepted.
  bool run(Bytes input) const {
    try {
      parse(input);
      return true;
    } catch (const Error&) {
      return false;
    }
  }
};

using Targets = std::map<std::string, Target>;

Targets blind_targets();
Targets client_targets();
Targets column_targets();
Targets fleet_targets();
Targets link_targets();
Targets page_list_targets();
Targets forwarding_targets();
Targets file_targets();
Targets store_targets();
Targets stored_leaf_targets();
Targets group_targets();
Targets member_targets();
Targets etcd_targets();
Targets import_targets();
Targets archive_targets();
Targets encryption_targets();
Targets slice_targets();
Targets region_targets();
Targets transaction_targets();

inline Targets all_targets() {
  Targets all = client_targets();
  all.merge(blind_targets());
  all.merge(column_targets());
  all.merge(fleet_targets());
  all.merge(link_targets());
  all.merge(page_list_targets());
  all.merge(forwarding_targets());
  all.merge(file_targets());
  all.merge(store_targets());
  all.merge(stored_leaf_targets());
  all.merge(group_targets());
  all.merge(member_targets());
  all.merge(etcd_targets());
  all.merge(import_targets());
  all.merge(archive_targets());
  all.merge(encryption_targets());
  all.merge(slice_targets());
  all.merge(region_targets());
  all.merge(transaction_targets());
  return all;
}

}  // namespace tidemark::fuzz
