#include "store/tree/parallel_edit.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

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

void run(TreeEditor& editor, SubtreeEdit& part) {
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
}

// What one thread makes. Aligned, so that no two write to one line of the processor's cache.
struct alignas(64) ThreadEdits {
  ThreadEdits(PageFile& file, Generation generation) : change(file, generation), editor(file, change, {}) {}

  TreeChange change;
  TreeEditor editor;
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
                      SpareThreads threads, const std::function<void()>& chore) try {
  std::vector<SubtreeEdit> parts = divide(file, editor.root(), edits);
  std::deque<ThreadEdits> own;
  while (own.size() <= threads.count) own.emplace_back(file, change.generation());
  threads.share(parts.size() + 1, [&](size_t job, size_t thread) {
    if (job == 1) return chore();
    run(own[thread].editor, parts[job == 0 ? 0 : job - 1]);
  });
  for (ThreadEdits& each : own) change.absorb(each.change);
  for (const SubtreeEdit& part : parts) {
    if (change.own_page(part.root) != nullptr) editor.attach(part.edits.front()->key, kPartLevel, part.root);
  }
  return true;
} catch (const TreeEditor::Escaped&) {
  return false;
} catch (const Error&) {
  return false;
}

}  // namespace tidemark
