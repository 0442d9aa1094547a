#include "page/small_frames.h"

#include <bitset>
#include <boost/intrusive/list.hpp>

#include "base/brief_mutex.h"
#include "page/page_pool.h"

namespace tidemark {
namespace {

namespace bi = boost::intrusive;

// One for all stores, since a frame may come back after its store has gone, or while the process exits.
std::mutex& frames_mutex() {
  static auto* const mutex = new BriefMutex;
  return *mutex;
}

constexpr size_t kLine = alignof(Page);

}  // namespace

// Lies at the start of a whole page's image, before the frames.
struct SmallFrames::Block : bi::list_base_hook<bi::link_mode<bi::auto_unlink>> {
  Blocks* peers = nullptr;  // meaningful while it is linked
  std::bitset<Geometry::kLargestPage / (2 * kLine)> taken;
};

struct SmallFrames::Blocks {
  bi::list<Block, bi::constant_time_size<false>> open;
  bi::list<Block, bi::constant_time_size<false>> full;
};

SmallFrames::SmallFrames(uint32_t page_size) : page_size_(page_size) {}

SmallFrames::~SmallFrames() { start_afresh(); }

Page* SmallFrames::take(size_t image_bytes) {
  static_assert(sizeof(Block) <= kLine && sizeof(Page) == kLine);
  const size_t lines = page_size_ / kLine - 1;
  const size_t count = lines / (2 + (image_bytes - 1) / kLine);
  if (count < 2) return PagePool::take(page_size_);
  // As large as that many can be, so that a frame's footprint includes its share of what is left over.
  const size_t frame_size = lines / count * kLine;
  if (!PagePool::kPooled) return PagePool::take(frame_size - sizeof(Page));

  const std::lock_guard lock(frames_mutex());
  auto& blocks = by_frame_size_[frame_size];
  if (!blocks) blocks = std::make_unique<Blocks>();
  if (blocks->open.empty()) {
    blocks->open.push_front(*new (PagePool::take(page_size_)->image()) Block);
    blocks->open.front().peers = blocks.get();
  }
  Block& block = blocks->open.front();
  size_t index = 0;
  while (block.taken[index]) ++index;
  if (block.taken.set(index).count() == count) {
    block.unlink();
    blocks->full.push_front(block);
  }
  const size_t offset = kLine + index * frame_size;
  Page* page = new (reinterpret_cast<char*>(&block) + offset) Page(frame_size - sizeof(Page));
  page->offset_in_block_ = static_cast<uint16_t>(offset);
  return page;
}

void SmallFrames::give_back(const Page* page) {
  if (const size_t offset = page->offset_in_block_; offset != 0) {
    char* const start = const_cast<char*>(reinterpret_cast<const char*>(page)) - offset;
    auto& block = *reinterpret_cast<Block*>(start);
    const std::lock_guard lock(frames_mutex());
    if (block.taken.reset((offset - kLine) / (sizeof(Page) + page->size())).any()) {
      if (!block.is_linked()) return;
      block.unlink();
      block.peers->open.push_front(block);
      return;
    }
    block.~Block();
    page = reinterpret_cast<const Page*>(start) - 1;
  }
  PagePool::give_back(page);
}

void SmallFrames::start_afresh() {
  const std::lock_guard lock(frames_mutex());
  by_frame_size_.clear();
}

}  // namespace tidemark
