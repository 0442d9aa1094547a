#include "store/tree/parallel_edit.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <thread>

namespace tidemark {
namespace {

// A page of this level has thousands of leaves below it, so it seldom splits.
constexpr unsigned kPartLevel = 2;

struct SubtreeEdit {
  Ref root;
  std::vector<const KeyEdit*> edits;
};

std::vector<SubtreeEdit> divide(const PageSource& pages, const Ref& root, std::span<const KeyEdit> edits) {
  std::vector<SubtreeEdit> parts;
  boost::unordered_flat_map<uint64_t, size_t> part_at;
  const PageHandle top = pages.load(root, Access::kKeep);
  for (const KeyEdit& edit : edits) {
    Ref ref = top->ref(top->child_for(edit.key));
    for (unsigned level = top->level() - 1; level > kPartLevel; --level) {
      const PageHandle page = pages.load(ref, Access::kKeep);
      ref = page->ref(page->child_for(edit.key));
    }
    const auto [entry, added] = part_at.try_emplace(ref.where, parts.size());
    if (added) parts.emplace_back(ref).edits.reserve(8);
    parts[entry->second].edits.push_back(&edit);
  }
  std::ranges::stable_sort(parts, std::greater(), [](const SubtreeEdit& part) { return part.edits.size(); });
  return parts;
}

// Shared with helpers, which may start only after the work is over. They then find no part, and touch nothing
// else. SpareThreads::share() would do, but its owner sleeps on the helpers, which costs commits about 4%.
class Crew {
 public:
  explicit Crew(std::vector<SubtreeEdit> parts) : parts_(std::move(parts)), unfinished_(parts_.size()) {}

  void work(PageFile* file, TreeChange* change) {
    size_t index = next_++;
    if (index >= parts_.size()) return;
    size_t finished = 0;
    {
      TreeEditor editor(*file, *change, {});
      for (; index < parts_.size(); index = next_++, ++finished) {
        if (!failed_) run(editor, parts_[index]);
      }
    }
    unfinished_ -= finished;
  }

  // The parts still running take microseconds, unless they read the disk, so this does not sleep at first.
  bool wait() const {
    for (unsigned tries = 0; unfinished_ != 0; ++tries) {
      if (tries > 2000) std::this_thread::sleep_for(std::chrono::microseconds(50));
      std::this_thread::yield();
    }
    return !failed_;
  }

  [[nodiscard]] const std::vector<SubtreeEdit>& parts() const { return parts_; }

 private:
  void run(TreeEditor& editor, SubtreeEdit& part) {
    try {
      editor.confine_to(part.root);
      for (const KeyEdit* edit : part.edits) {
        editor.set_version(edit->version);
        if (edit->erased == nullptr) {
          editor.put(edit->key, edit->value);
        } else {
          *edit->erased = editor.erase(edit->key) ? '1' : '0';
        }
      }
      part.root = editor.root();
    } catch (const TreeEditor::Escaped&) {
      failed_ = true;
    } catch (const Error&) {
      failed_ = true;
    }
  }

  std::vector<SubtreeEdit> parts_;
  std::atomic<size_t> next_ = 0;
  std::atomic<size_t> unfinished_;
  std::atomic<bool> failed_ = false;
};

}  // namespace

bool has_parts(const PageSource& pages, const Ref& root) {
  try {
    return pages.load(root, Access::kKeep)->level() > kPartLevel;
  } catch (const Error&) {
    return false;
  }
}

bool edit_in_parallel(PageFile& file, TreeChange& change, TreeEditor& editor, std::span<const KeyEdit> edits,
                      Helpers helpers) try {
  const auto crew = std::make_shared<Crew>(divide(file, editor.root(), edits));
  std::deque<TreeChange> shares;
  for (size_t i = 1; i <= helpers.count && i < crew->parts().size() && i * helpers.edits_each < edits.size();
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
  for (const SubtreeEdit& part : crew->parts()) {
    if (change.own_page(part.root) != nullptr) editor.attach(part.edits.front()->key, kPartLevel, part.root);
  }
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace tidemark
