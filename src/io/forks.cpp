#include "io/forks.h"

#include <fcntl.h>
#include <unistd.h>

#include <set>

#include "base/error.h"

namespace tidemark {
namespace {

std::set<int>& kept_from_children() {
  static auto& descriptors = *new std::set<int>;
  // Not just closed, since its owner's copy in the child still has the number.
  static const int failed = pthread_atfork(nullptr, nullptr, [] {
    const int useless = ::open("/", O_PATH | O_CLOEXEC);
    for (const int descriptor : descriptors) ::dup3(useless, descriptor, O_CLOEXEC);
    ::close(useless);
    descriptors.clear();  // the child may give those numbers to files of its own
  });
  TIDEMARK_CHECK(failed == 0);
  return descriptors;
}

}  // namespace

KeptFromChildren::KeptFromChildren(int descriptor) : descriptor_(descriptor) {
  std::set<int>& kept = kept_from_children();
  const std::lock_guard lock(process_mutex<KeptFromChildren>());
  kept.insert(descriptor);
}

KeptFromChildren::~KeptFromChildren() {
  const std::lock_guard lock(process_mutex<KeptFromChildren>());
  kept_from_children().erase(descriptor_);
}

unsigned fork_depth() {
  static unsigned depth = 0;  // changes only while a child has its one thread
  static const int failed = pthread_atfork(nullptr, nullptr, [] { ++depth; });
  TIDEMARK_CHECK(failed == 0);
  return depth;
}

}  // namespace tidemark
