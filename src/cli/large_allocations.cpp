// A large value is copied into several fresh buffers on its way through a node. With small pages, most of
// that time goes to page faults, so the program asks for huge pages for every large allocation.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <new>

// The sanitizers bring their own, which check more.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

// NOLINTBEGIN(*-no-malloc, *-owning-memory)
void* operator new(size_t size) {
  // Enough to hold one whole huge page, wherever it starts.
  constexpr size_t kLarge = size_t{4} << 20;
  auto* block = static_cast<char*>(std::malloc(size));
  if (block == nullptr) throw std::bad_alloc();
  if (size >= kLarge) {
    const size_t into_page = reinterpret_cast<uintptr_t>(block) % static_cast<size_t>(getpagesize());
    madvise(block - into_page, size + into_page, MADV_HUGEPAGE);
  }
  return block;
}

void operator delete(void* block) noexcept { std::free(block); }
void operator delete(void* block, size_t /*size*/) noexcept { std::free(block); }
// NOLINTEND(*-no-malloc, *-owning-memory)

#endif
