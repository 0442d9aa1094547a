#include "cli/data/import_attempt.h"

#include <ranges>

#include "base/hash.h"
#include "io/environment.h"

namespace tidemark::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostAttempts = 1000;

Path stem_of(const Path& state_directory, const Path& input) {
  return state_directory / "imports" /
         ("attempt-" + to_hex(bytes_of(sha256({source_of(input).native()}))).substr(0, 32));
}

}  // namespace

Path source_of(const Path& input) { return input == "-" ? input : fs::absolute(input).lexically_normal(); }

ImportAttempt::ImportAttempt(const Path& state_directory, const Path& input, std::string address)
    : note_{.address = std::move(address)} {
  const Path stem = stem_of(state_directory, input);
  path_ = fmt::format("{}-{:016x}", stem.native(), system_environment().random.next());
  note_.save(path_);
  const std::vector<Path> attempts = notes_named(stem);
  for (const Path& oldest : attempts | std::views::drop(kMostAttempts))
    system_environment().disk.remove(oldest);
}

void ImportAttempt::name_first_record(const RecordPrefix& first_record) {
  note_.first_record = first_record;
  note_.save(path_);
}

void ImportAttempt::withdraw() { system_environment().disk.remove(path_); }

std::vector<AttemptNote> ImportAttempt::since(const Path& note, const Path& state_directory,
                                              const Path& input) {
  std::vector<AttemptNote> attempts;
  for (const Path& path : notes_named(stem_of(state_directory, input))) {
    if (saved_at(path) < saved_at(note)) continue;
    if (auto attempt = AttemptNote::load(path)) attempts.push_back(std::move(*attempt));
  }
  return attempts;
}

}  // namespace tidemark::cli
