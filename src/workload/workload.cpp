#include "workload/workload.h"

#include <fmt/ranges.h>

#include "workload/shapes.h"

namespace tidemark::workload {
namespace {

struct Shape {
  std::string_view name;
  std::unique_ptr<Workload> (*make)(Parameters);
};

constexpr auto kShapes = std::to_array<Shape>({{"freight", make_freight},
                                               {"manifests", make_manifests},
                                               {"voyages", make_voyages},
                                               {"one-voyage", make_one_voyage},
                                               {"dispatch", make_dispatch},
                                               {"uniform", make_uniform},
                                               {"churn", make_churn},
                                               {"purge", make_purge},
                                               {"long-keys", make_long_keys},
                                               {"large-values", make_large_values},
                                               {"documents", make_documents},
                                               {"counters", make_counters},
                                               {"rewrite", make_rewrite}});

}  // namespace

std::vector<std::string_view> names() {
  std::vector<std::string_view> all;
  all.reserve(kShapes.size());
  for (const Shape& shape : kShapes) all.push_back(shape.name);
  return all;
}

std::unique_ptr<Workload> make(std::string_view name, Parameters parameters) {
  for (const Shape& shape : kShapes) {
    if (shape.name == name) return shape.make(parameters);
  }
  fail(Code::kInvalid, "there is no workload named '{}'; choose one of {}", name, fmt::join(names(), ", "));
}

}  // namespace tidemark::workload
