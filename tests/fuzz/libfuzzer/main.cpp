// FUZZ_TARGET names the parser. With FUZZ_CORPUS set, its samples are first written to that directory.
#include <spdlog/spdlog.h>

#include "fuzz/targets/target.h"
#include "io/environment.h"

// The installed fmt library has this under the name that g++ gives it, and clang looks for another.
template void fmt::detail::vformat_to(buffer<char>&, string_view, format_args, locale_ref);

namespace {

tidemark::fuzz::Target chosen;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  using namespace tidemark;
  spdlog::set_level(spdlog::level::off);
  const fuzz::Targets targets = fuzz::all_targets();
  const char* name = std::getenv("FUZZ_TARGET");
  if (name == nullptr || !targets.contains(name)) {
    for (const auto& [known, target] : targets) fmt::print("{}\n", known);
    std::exit(name == nullptr ? 0 : 2);
  }
  chosen = targets.at(name);
  const fuzz::Samples samples = chosen.samples();
  if (const char* corpus = std::getenv("FUZZ_CORPUS")) {
    for (size_t i = 0; i < samples.size(); ++i)
      replace_file(system_environment().disk, Path(corpus) / fmt::format("sample-{}", i), samples[i]);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  chosen.run({reinterpret_cast<const char*>(data), size});
  return 0;
}
