#include "store/tree/edit_read_ahead.h"

#include "store/options.h"
#include "store/tree/tree_reader.h"

namespace tidemark {

void read_ahead_of_edits(PageFile& file, const Ref& root, std::span<const Operation> operations,
                         const SpareThreads& threads) try {
  constexpr size_t kKeysPerJob = 32;
  const TreeReader reader(file, root, Access::kKeep);
  if (threads.count > 0) {
    const size_t parts = (operations.size() + kKeysPerJob - 1) / kKeysPerJob;
    threads.share(2 * parts, [&](size_t job) {
      const size_t first = job % parts * kKeysPerJob;
      const auto part = operations.subspan(first, std::min(kKeysPerJob, operations.size() - first));
      if (job < parts) return reader.prefetch(part);
      // A patch hides the place of the record below it, and each leaf has to be unpacked.
      for (const Operation& operation : part) reader.warm(operation);
    });
    return;
  }
  reader.prefetch(operations);
  const size_t cached = file.page_budget_bytes() / file.geometry().page_size;
  if (file.saved_pages() > cached && operations.size() * kPagesPerEdit <= cached) {
    // This takes a second descent for each, and their leaves must stay cached until they are edited.
    reader.prefetch_siblings(operations);
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
}

}  // namespace tidemark
