// usage: voyage_sql load|shift VOYAGE SIZE_MB SEED
// Prints the commits of one ship's slice as SQL, for tools/measure-postgres-slice.
#include <fmt/format.h>

#include "workload/voyages.h"
#include "workload/workload.h"

int main(int argc, char** argv) {
  namespace workload = tidemark::workload;
  if (argc != 5) return 2;
  const std::string prefix = workload::voyage_prefix(std::stoul(argv[2]));
  const auto trace = workload::make("voyages", {.seed = std::stoul(argv[4]), .size_mb = std::stoul(argv[3])});
  workload::Batch batch;
  const auto print = [&] {
    if (!batch[0].key.starts_with(prefix) && !batch[0].key.starts_with(workload::kPortsPrefix)) return;
    fmt::print("BEGIN;\n");
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto [action, key, value] = batch[index];
      if (action == workload::Action::kPut) {
        fmt::print(
            "INSERT INTO kv VALUES ('{}', '{}') ON CONFLICT (key) DO UPDATE SET value = excluded.value;\n",
            key, value);
      } else {
        fmt::print("DELETE FROM kv WHERE key = '{}';\n", key);
      }
    }
    fmt::print("COMMIT;\n");
  };
  if (std::string_view(argv[1]) == "load") {
    while (trace->load(batch)) print();
    return 0;
  }
  for (uint64_t step = 0; step < trace->shift_commits(); ++step) {
    trace->step(batch);
    print();
  }
}
