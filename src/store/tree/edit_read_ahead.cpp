#include "store/tree/edit_read_ahead.h"

#include "store/store.h"
#include "store/tree/tree_reader.h"

namespace tidemark {

void read_ahead_of_edits(PageFile& file, const Ref& root, std::span<const Operation> operations,
                         const SpareThreads& threads) try {
  constexpr size_t kKeysPerJob = 32;
  const TreeReader reader(file, root, Access::kKeep);
  reader.prefetch(operations);
  const size_t cached = file.page_budget_bytes() / file.geometry().page_size;
  if (threads.count > 0) {
    // A patch hides the place of the record below it, and each leaf has to be unpacked.
    threads.share((operations.size() + kKeysPerJob - 1) / kKeysPerJob, [&](size_t job) {
      for (size_t i = job * kKeysPerJob; i < std::min(operations.size(), (job + 1) * kKeysPerJob); ++i)
        reader.warm(operations[i]);
    });
  } else if (file.saved_pages() > cached && operations.size() * kPagesPerEdit <= cached) {
    // This takes a second descent for each, and their leaves must stay cached until they are edited.
    reader.prefetch_siblings(operations);
  }
} catch (const Error&) {  // NOLINT(bugprone-empty-catch)
}

}  // namespace tidemark
