// Hashes a page and those below it that have no hash yet, many at a time. Several threads may be at the same
// pages.
#pragma once

#include <string>
#include <vector>

#include "page/page.h"

namespace tidemark {

class PageHasher {
 public:
  static void hash_with_all_below(const Page& page);
  // The same for pages of which none is below another.
  void hash_each(std::span<Page* const> pages);

 private:
  struct Waiting {
    const Page* page;
    char* in_parent;      // where its digest goes
    std::string message;  // if the page has pointers

    [[nodiscard]] Bytes bytes() const { return message.empty() ? own_bytes(*page) : message; }
  };

  static Bytes own_bytes(const Page& page);
  // Its own bytes, then the birth and hash of each child. Some hashes come at a later flush().
  std::string message_of(const Page& page, size_t depth);
  void add(const Page& page, size_t depth, char* in_parent);
  // Hashes all that waits at this depth and below.
  void flush(size_t depth);

  std::vector<std::vector<Waiting>> waiting_;  // by depth
  std::vector<std::string> spare_messages_;
};

}  // namespace tidemark
