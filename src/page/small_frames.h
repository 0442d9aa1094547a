// One store's frames for pending leaves, cut from those of whole pages. In a pool of their own, they could
// not use the memory that the cache gives up for them. Thread-safe, and a frame may outlive this.
#pragma once

#include <map>

#include "page/page.h"

namespace tidemark {

class SmallFrames {
 public:
  explicit SmallFrames(uint32_t page_size);
  SmallFrames(const SmallFrames&) = delete;
  ~SmallFrames();

  // As PagePool::take, for an image of at least this size, which is at most a page's.
  Page* take(size_t image_bytes);
  // Any page at all.
  static void give_back(const Page* page);
  // Later frames share no page with those so far, which a checkpoint is about to free together.
  void start_afresh();

 private:
  struct Block;
  struct Blocks;

  const uint32_t page_size_;
  std::map<size_t, std::unique_ptr<Blocks>> by_frame_size_;
};

}  // namespace tidemark
