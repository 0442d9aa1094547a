#include "page/page_hasher.h"

#include "base/give_way.h"
#include "base/hash_lanes.h"
#include "page/pending_leaf.h"

namespace tidemark {
namespace {

// Enough to find pages of like sizes, and few enough to stay in the processor's cache.
constexpr size_t kMostWaiting = 4 * kHashLanes;
constexpr size_t kPointerBytes = sizeof(Version) + sizeof(Digest);

}  // namespace

void PageHasher::hash_with_all_below(const Page& page) {
  give_way();
  if (page.ref_count() == 0) return page.set_hash(sha256({own_bytes(page)}));
  PageHasher hasher;
  const std::string message = hasher.message_of(page, 0);
  hasher.flush(0);
  page.set_hash(sha256({message}));
}

void PageHasher::hash_each(std::span<Page* const> pages) {
  Digest unused;
  for (const Page* page : pages) {
    if (!page->hashed()) add(*page, 0, reinterpret_cast<char*>(unused.data()));
  }
  flush(0);
}

Bytes PageHasher::own_bytes(const Page& page) {
  if (page.pending()) return own_bytes(*PendingLeaf::of(page).built);
  return {page.image() + sizeof(Page::Layout::checksum), page.image() + page.layout().end};
}

std::string PageHasher::message_of(const Page& page, size_t depth) {
  const size_t children = page.ref_count();
  // Most children only have their hash read, and these misses of the processor's cache can overlap.
  for (size_t i = 0; i < children; ++i) {
    if (const Page* child = page.child_to_ask(i)) __builtin_prefetch(child);
  }
  std::string message;
  if (!spare_messages_.empty()) {
    message = std::move(spare_messages_.back());
    spare_messages_.pop_back();
  }
  const Bytes own = own_bytes(page);
  message.resize(own.size() + children * kPointerBytes);
  char* pointer = message.data() + own.copy(message.data(), own.size());
  for (size_t i = 0; i < children; ++i, pointer += kPointerBytes) {
    const Page* child = page.child_to_ask(i);
    store_fixed(pointer, page.refs()[i].birth);
    if (child == nullptr || child->hashed()) {
      store_fixed(pointer + sizeof(Version), child != nullptr ? child->hash_ : page.refs()[i].hash);
    } else {
      add(*child, depth, pointer + sizeof(Version));
    }
  }
  return message;
}

void PageHasher::add(const Page& page, size_t depth, char* in_parent) {
  if (depth == waiting_.size()) waiting_.emplace_back().reserve(kMostWaiting);
  // A message with a pointer is too long to lie within its string, so moving it leaves its bytes in place.
  std::string message = page.ref_count() > 0 ? message_of(page, depth + 1) : std::string();
  waiting_[depth].push_back({&page, in_parent, std::move(message)});
  if (waiting_[depth].size() == kMostWaiting) flush(depth);
}

void PageHasher::flush(size_t depth) {
  if (depth == waiting_.size()) return;
  flush(depth + 1);
  std::vector<Waiting>& pages = waiting_[depth];
  std::vector<std::pair<Bytes, const Waiting*>> by_size;
  by_size.reserve(pages.size());
  for (const Waiting& each : pages) by_size.emplace_back(each.bytes(), &each);
  std::ranges::sort(by_size, std::greater(), [](const auto& each) { return each.first.size(); });
  for (size_t first = 0; first < by_size.size(); first += kHashLanes) {
    give_way();
    const size_t count = std::min(kHashLanes, by_size.size() - first);
    std::array<Bytes, kHashLanes> messages;
    for (size_t i = 0; i < count; ++i) messages[i] = by_size[first + i].first;
    const auto digests = sha256_each(std::span(messages).first(count));
    for (size_t i = 0; i < count; ++i) {
      by_size[first + i].second->page->set_hash(digests[i]);
      store_fixed(by_size[first + i].second->in_parent, digests[i]);
    }
  }
  for (Waiting& each : pages) {
    if (!each.message.empty()) spare_messages_.push_back(std::move(each.message));
  }
  pages.clear();
}

}  // namespace tidemark
