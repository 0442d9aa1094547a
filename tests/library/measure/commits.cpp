// Measures durable commits through the library, from threads that each wait for their own.
// It uses only the public header, so one program can be linked with two builds of the library.
#include <tidemark/database.h>

#include <algorithm>
#include <chrono>
#include <iostream>
#include <random>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using Waits = std::vector<std::chrono::duration<double, std::milli>>;

constexpr std::chrono::seconds kLength{3};
constexpr unsigned kKeys = 100'000;

Waits commit_until(tidemark::Database& database, Clock::time_point end, unsigned seed) {
  std::minstd_rand random(seed);
  const std::string value(100, 'v');
  Waits waits;
  for (Clock::time_point start; (start = Clock::now()) < end; waits.emplace_back(Clock::now() - start)) {
    database.commit(tidemark::Batch().put(std::to_string(random() % kKeys), value));
  }
  return waits;
}

void measure(const std::filesystem::path& directory, unsigned thread_count) {
  tidemark::Database database(directory);
  std::vector<Waits> each(thread_count);
  std::vector<std::jthread> threads;
  const Clock::time_point end = Clock::now() + kLength;
  for (Waits& waits : each) {
    threads.emplace_back([&, seed = threads.size() + 1] { waits = commit_until(database, end, seed); });
  }
  threads.clear();
  Waits all;
  for (const Waits& waits : each) all.insert(all.end(), waits.begin(), waits.end());
  std::ranges::sort(all);
  std::cout << thread_count << " threads: " << all.size() / kLength.count() << " commits/s, p50 "
            << all.at(all.size() / 2).count() << " ms, p99 " << all.at(all.size() * 99 / 100).count()
            << " ms\n";
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 || !std::filesystem::create_directory(argv[1])) {
    std::cerr << "Give one argument: a directory that does not exist yet.\n";
    return 2;
  }
  const std::filesystem::path directory = argv[1];
  for (const unsigned threads : {1, 2, 8, 64}) measure(directory / std::to_string(threads), threads);
  std::filesystem::remove_all(directory);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
