// Lets test_etcd.py drive the coordinator: each line of input, "read" or "swap REVISION TEXT", gets one back.
// usage: etcd_probe CA CERT KEY USER PASSWORD URL...
#include <future>
#include <iostream>

#include "etcd/coordinator.h"

namespace tidemark {
namespace {

std::string answer(Coordinator& coordinator, const std::string& command) {
  std::promise<std::string> promise;
  std::future<std::string> line = promise.get_future();
  const auto reply_with = [&](auto words_for) {
    return [promise = std::move(promise), words_for](const auto& result) mutable {
      promise.set_value(result ? words_for(*result) : fmt::format("error {}", result.error().what()));
    };
  };
  if (command == "read") {
    coordinator.read(
        reply_with([](const auto& value) { return fmt::format("{} {}", value.revision, value.bytes); }));
  } else {
    uint64_t revision = 0;
    std::string text;
    std::cin >> revision >> text;
    coordinator.swap(revision, text, reply_with([](bool swapped) { return fmt::to_string(swapped); }));
  }
  return line.get();
}

}  // namespace
}  // namespace tidemark

int main(int argc, char** argv) {
  const auto coordinator = tidemark::etcd::make_coordinator({argv + 6, argv + argc}, "probe",
                                                            {argv[1], argv[2], argv[3], argv[4], argv[5]});
  for (std::string command; std::cin >> command;)
    std::cout << tidemark::answer(*coordinator, command) << '\n' << std::flush;
}
