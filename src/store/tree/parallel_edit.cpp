#include "store/tree/parallel_edit.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <thread>

namespace tidemark {
namespace {

// A page of this level has thousands of leaves below it, so it seldom splits.
constexpr unsigned kLaneLevel = 2;

struct Lane {
  Ref root;
  std::vector<const KeyEdit*> edits;
};

std::vector<Lane> divide(const PageSource& pages, const Ref& root, std::span<const KeyEdit> edits) {
  std::vector<Lane> lanes;
  boost::unordered_flat_map<uint64_t, size_t> lane_at;
  const PageHandle top = pages.load(root, Access::kKeep);
  for (const KeyEdit& edit : edits) {
    Ref ref = top->ref(top->child_for(edit.key));
    for (unsigned level = top->level() - 1; level > kLaneLevel; --level) {
      const PageHandle page = pages.load(ref, Access::kKeep);
      ref = page->ref(page->child_for(edit.key));
    }
    const auto [entry, added] = lane_at.try_emplace(ref.where, lanes.size());
    if (added) lanes.emplace_back(ref).edits.reserve(8);
    lanes[entry->second].edits.push_back(&edit);
  }
  std::ranges::stable_sort(lanes, std::greater(), [](const Lane& lane) { return lane.edits.size(); });
  return lanes;
}

// Shared with helpers, which may start only after the work is over. They then find no lane, and touch nothing
// else. SpareThreads::share() would do, but its owner sleeps on the helpers, which costs commits about 4%.
class Crew {
 public:
  explicit Crew(std::vector<Lane> lanes) : lanes_(std::move(lanes)), unfinished_(lanes_.size()) {}

  void work(PageFile* file, TreeChange* change) {
    size_t index = next_++;
    if (index >= lanes_.size()) return;
    size_t finished = 0;
    {
      TreeEditor editor(*file, *change, {});
      for (; index < lanes_.size(); index = next_++, ++finished) {
        if (!failed_) run(editor, lanes_[index]);
      }
    }
    unfinished_ -= finished;
  }

  // The lanes still running take microseconds, unless they read the disk, so this does not sleep at first.
  bool wait() const {
    for (unsigned tries = 0; unfinished_ != 0; ++tries) {
      if (tries > 2000) std::this_thread::sleep_for(std::chrono::microseconds(50));
      std::this_thread::yield();
    }
    return !failed_;
  }

  [[nodiscard]] const std::vector<Lane>& lanes() const { return lanes_; }

 private:
  void run(TreeEditor& editor, Lane& lane) {
    try {
      editor.confine_to(lane.root);
      for (const KeyEdit* edit : lane.edits) {
        editor.set_version(edit->version);
        if (edit->erased == nullptr) {
          editor.put(edit->key, edit->value);
        } else {
          *edit->erased = editor.erase(edit->key) ? '1' : '0';
        }
      }
      lane.root = editor.root();
    } catch (const TreeEditor::Escaped&) {
      failed_ = true;
    } catch (const Error&) {
      failed_ = true;
    }
  }

  std::vector<Lane> lanes_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> unfinished_;
  std::atomic<bool> failed_ = false;
};

}  // namespace

bool has_lanes(const PageSource& pages, const Ref& root) {
  try {
    return pages.load(root, Access::kKeep)->level() > kLaneLevel;
  } catch (const Error&) {
    return false;
  }
}

bool edit_in_parallel(PageFile& file, TreeChange& change, TreeEditor& editor, std::span<const KeyEdit> edits,
                      Helpers helpers) try {
  const auto crew = std::make_shared<Crew>(divide(file, editor.root(), edits));
  std::deque<TreeChange> shares;
  for (size_t i = 1; i <= helpers.count && i < crew->lanes().size() && i * helpers.edits_each < edits.size();
       ++i) {
    helpers.executor->post([crew, executor = helpers.executor, file = &file,
                            share = &shares.emplace_back(file, change.generation())] {
      crew->work(file, share);
      executor->stay_awake();
    });
  }
  crew->work(&file, &change);
  if (!crew->wait()) return false;
  for (TreeChange& share : shares) change.absorb(share);
  for (const Lane& lane : crew->lanes()) {
    if (change.own_page(lane.root) != nullptr) editor.attach(lane.edits.front()->key, kLaneLevel, lane.root);
  }
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace tidemark
