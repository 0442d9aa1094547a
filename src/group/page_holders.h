// Which other members may still have a damaged page. Thread-safe.
#pragma once

#include <mutex>
#include <set>

#include "group/entry.h"
#include "replica/primary/lost_page.h"

namespace tidemark::group {

class PageHolders {
 public:
  void set_members(const Config& config, MemberId self) {
    const std::lock_guard lock(mutex_);
    others_ = config.members;
    std::erase_if(others_, [&](const Contact& member) { return member.id == self; });
  }
  void note_lack(const Damage& page, MemberId member) {
    const std::lock_guard lock(mutex_);
    lacks_.emplace(page_name(page), member);
  }
  // Their names, or nothing.
  [[nodiscard]] std::string of(const Damage& page) {
    const std::lock_guard lock(mutex_);
    std::string names;
    for (const Contact& member : others_) {
      if (!lacks_.contains({page_name(page), member.id})) names += (names.empty() ? "" : ", ") + member.name;
    }
    return names;
  }

 private:
  std::mutex mutex_;
  std::vector<Member> others_;
  std::set<std::pair<std::string, MemberId>> lacks_;
};

}  // namespace tidemark::group
