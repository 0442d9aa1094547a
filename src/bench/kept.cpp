#include "bench/kept.h"

#include <fstream>
#include <sstream>

#include "bench/rig.h"

namespace tidemark::bench {
namespace {

// Written last.
constexpr const char* kCaseFile = "case";
constexpr const char* kLedgerFile = "ledger";

std::string describe_case(const Options& options) {
  return fmt::format("--workload {} --size-mb {} --seed {} --shifts {} --lead-in {} --rate {}{}\n",
                     options.workload, options.trace.size_mb, options.trace.seed, options.shifts,
                     options.lead_in_seconds, options.rate, options.from_backup ? " --from-backup" : "");
}

std::string read_kept_file(const std::filesystem::path& path) {
  std::ostringstream content;
  if (!(content << std::ifstream(path).rdbuf())) fail(Code::kIo, "cannot read {}", path.string());
  return std::move(content).str();
}

void write_kept_file(const std::filesystem::path& path, Bytes content) {
  if (!(std::ofstream(path) << content << std::flush)) fail(Code::kIo, "cannot write {}", path.string());
}

}  // namespace

bool is_kept(const Options& options) {
  const std::filesystem::path& folder = options.kept;
  if (folder.empty() || !exists(folder) || is_empty(folder)) return false;
  if (!exists(folder / kCaseFile))
    fail(Code::kInvalid, "{} holds other files; give --kept an empty folder", folder.string());
  const std::string kept_case = read_kept_file(folder / kCaseFile);
  if (kept_case != describe_case(options))
    fail(Code::kInvalid, "{} was set up with {}", folder.string(), kept_case.substr(0, kept_case.find('\n')));
  return true;
}

std::filesystem::path kept_image(const Options& options, const std::string& node_name) {
  return options.kept / (node_name + ".img");
}

void keep_set_up(Rig& rig) {
  const std::filesystem::path& folder = rig.options.kept;
  Cleanup if_unfinished;
  const auto claim = [&](const std::filesystem::path& file) {
    if_unfinished.add(fmt::format("test -e {} || rm -f {}", for_shell(folder / kCaseFile), for_shell(file)));
    return file;
  };
  for (const NodeUnderTest& node : rig.deployment.nodes())
    node.computer->disk().save_image(claim(kept_image(rig.options, node.name())));
  std::string known;
  const std::vector<Feed::Fold> folds = rig.feed.folds();
  put_varint(known, rig.committer.steps());
  put_varint(known, folds.size());
  for (const Feed::Fold& fold : folds) put_fixed(known, fold);
  rig.ledger.save(known);
  write_kept_file(claim(folder / kLedgerFile), known);
  write_kept_file(folder / kCaseFile, describe_case(rig.options));
}

void recall_set_up(Rig& rig) {
  const std::string known = read_kept_file(rig.options.kept / kLedgerFile);
  ByteReader reader(known);
  const uint64_t steps = reader.varint();
  std::vector<Feed::Fold> folds;
  for (uint64_t left = reader.varint(); left > 0; --left) folds.push_back(reader.fixed<Feed::Fold>());
  rig.ledger.restore(reader);
  rig.committer.resume(steps, folds);
}

}  // namespace tidemark::bench
