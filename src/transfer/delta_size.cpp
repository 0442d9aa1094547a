#include "transfer/delta_size.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <vector>

#include "page/page_writer.h"
#include "store/disk/file_layout.h"
#include "transfer/changed_values.h"
#include "transfer/encoder.h"
#include "transfer/instruction.h"
#include "transfer/pack/streams.h"

namespace tidemark {
namespace {

constexpr size_t kSamples = 256;
// Neighbours, since they pack better together than strangers do.
constexpr size_t kLeavesPerSample = 4;

std::vector<size_t> changed_children(const Page& page, Version floor) {
  std::vector<size_t> changed;
  for (size_t index = 0; index < page.count(); ++index) {
    if (page.ref(index).birth > floor) changed.push_back(index);
  }
  return changed;
}

// Up to that many of them, evenly spaced.
std::vector<size_t> spread(const std::vector<size_t>& changed, size_t samples) {
  std::vector<size_t> taken(std::min(samples, changed.size()));
  for (size_t i = 0; i < taken.size(); ++i)
    taken[i] = changed[(2 * i + 1) * changed.size() / (2 * taken.size())];
  return taken;
}

// A follower of 0.5.0 gets tables, which take up to two thirds more.
size_t packed_size(InstructionWriter& out) {
  return pack(out.take({}), Effort::kNormal, Packing::kColumns).size();
}

size_t share_of(size_t samples, size_t takers) { return (samples + takers - 1) / takers; }

// Spreads the samples evenly over the changed children, and scales up what they find.
std::optional<double> estimate(const PageSource& pages, const Ref& ref, Version floor, size_t samples) {
  PageHandle page;
  try {
    page = pages.load(ref, Access::kCachedOnly);
  } catch (const NotCached&) {
    return std::nullopt;
  }
  if (page->is_leaf()) return 1;
  const std::vector<size_t> changed = changed_children(*page, floor);
  const auto count = static_cast<double>(changed.size());
  if (page->level() == 1 || changed.empty()) return 1 + count;

  const std::vector<size_t> taken = spread(changed, samples);
  double sum = 0;
  double found = 0;
  for (const size_t index : taken) {
    if (const auto below = estimate(pages, page->ref(index), floor, share_of(samples, taken.size()))) {
      sum += *below;
      ++found;
    }
  }
  return found == 0 ? std::nullopt : std::optional(1 + count * sum / found);
}

// Goes down a level at a time, so that the disk is asked for all of a level's samples together.
class Sampler {
 public:
  // Gets each changed cell that is read, and how many it stands for.
  using Observer = std::function<void(const Cell&, double)>;

  Sampler(const PageSource& pages, Version floor, Observer observer = {})
      : pages_(pages), floor_(floor), observer_(std::move(observer)) {}

  DeltaSize run(const Ref& root) {
    for (std::vector<Sample> level{{whole_tree(pages_, root), 1, kSamples}}; !level.empty();) {
      std::vector<Ref> refs;
      refs.reserve(level.size());
      for (const Sample& sample : level) refs.push_back(sample.subtree.ref);
      pages_.prefetch_all(refs);
      for (const Sample& sample : std::exchange(level, {})) visit(sample, level);
    }
    double bytes = 0;
    for (auto& [order, stratum] : strata_) {
      const auto raw = static_cast<double>(stratum.out.bytes());
      bytes += stratum.raw_in_all / raw * static_cast<double>(packed_size(stratum.out));
    }
    // Every new page takes a hash in its parent.
    const double stored = tree_pages_ * sizeof(Digest) +
                          (measured_leaves_ == 0 ? 0 : new_leaves_ * measured_bytes_ / measured_leaves_);
    return {.pages = static_cast<uint64_t>(tree_pages_),
            .bytes = static_cast<uint64_t>(bytes),
            .stored_bytes = static_cast<uint64_t>(stored)};
  }

 private:
  struct Sample {
    Subtree subtree;
    double weight = 1;   // the pages that it stands for
    size_t samples = 0;  // to take below it
  };
  // Pages of about one weight, which are packed together.
  struct Stratum {
    InstructionWriter out;
    double raw_in_all = 0;
  };

  void visit(const Sample& sample, std::vector<Sample>& below) {
    const auto& [level, range, ref] = sample.subtree;
    const PageHandle page = pages_.load(ref, Access::kOnce);
    Stratum& stratum = strata_[std::ilogb(sample.weight) / 2];
    const size_t before = stratum.out.bytes();
    stratum.out.add({.op = Op::kOpen, .bound = Bound::of(range.high, range.low)});
    if (level == 0) {
      add_cells(*page, sample.weight, stratum.out);
      if (is_mostly_new(*page)) count_new_leaf(ref, sample.weight);
    } else {
      choose_children(sample, *page, below);
    }
    stratum.out.add({Op::kClose});
    stratum.raw_in_all += sample.weight * static_cast<double>(stratum.out.bytes() - before);
    tree_pages_ += sample.weight;
  }

  [[nodiscard]] bool is_mostly_new(const Page& leaf) const {
    std::array<size_t, 2> bytes{};
    for (size_t index = 0; index < leaf.count(); ++index)
      bytes.at(leaf.cell(index).value_version() > floor_ ? 1 : 0) += cell_size(0, leaf.cell(index));
    return bytes[1] > 2 * bytes[0];
  }

  // Only a whole record tells how well a leaf compresses.
  void count_new_leaf(const Ref& leaf, double weight) {
    new_leaves_ += weight;
    if (leaf.unsaved() != nullptr || leaf.patch() || leaf.bare() || FileLayout::is_listed(leaf.where)) return;
    measured_leaves_ += weight;
    measured_bytes_ += weight * static_cast<double>(FileLayout(pages_.geometry()).extent(leaf.where).size);
  }

  void choose_children(const Sample& parent, const Page& page, std::vector<Sample>& below) const {
    const std::vector<size_t> changed = changed_children(page, floor_);
    std::vector<size_t> taken = spread(changed, parent.samples);
    if (page.level() == 1) {
      const size_t count = std::min(changed.size(), parent.samples * kLeavesPerSample);
      const auto run = std::span(changed).subspan((changed.size() - count) / 2, count);
      taken.assign(run.begin(), run.end());
    }
    const double weight =
        parent.weight * static_cast<double>(changed.size()) / static_cast<double>(taken.size());
    for (const size_t index : taken) {
      below.push_back({{}, weight, share_of(parent.samples, taken.size())});
      enter_child(parent.subtree, page, index, below.back().subtree);
    }
  }

  void add_cells(const Page& leaf, double weight, InstructionWriter& out) const {
    size_t held = 0;
    for (size_t index = 0; index < leaf.count(); ++index) {
      const bool changed = leaf.stamp(index) > floor_;
      if (!changed) ++held;
      if (held > 0 && (changed || index + 1 == leaf.count()))
        out.add({.op = Op::kCopyCells, .number = std::exchange(held, 0)});
      if (!changed) continue;
      const Cell cell = leaf.cell(index);
      if (observer_) observer_(cell, weight);
      const bool written = cell.value_version() > floor_;
      out.add({.op = written ? Op::kLiteral : Op::kRestamp,
               .record = {cell.stamp, cell.key.str(), written && !cell.large() ? cell.value : Bytes()}});
    }
  }

  const PageSource& pages_;
  const Version floor_;
  const Observer observer_;
  std::map<int, Stratum> strata_;
  double tree_pages_ = 0;
  double new_leaves_ = 0;
  double measured_leaves_ = 0;  // of those
  double measured_bytes_ = 0;
};

using VersionBytes = std::map<Version, double, std::greater<>>;

// Sampled cells, by the version that puts each into a delta. Keys and short values pack only among others,
// and loads differ, so those of nearby versions are packed together as a delta would pack them.
class SampledCells {
 public:
  void add(const Cell& cell, double weight, Version floor) {
    const Version written = cell.value_version();
    const std::string key = cell.key.str();
    if (written > floor)
      by_version_[written].push_back(
          {Op::kLiteral, key, std::string(cell.large() ? Bytes() : cell.value), weight});
    if (cell.stamp != written) by_version_[cell.stamp].push_back({Op::kRestamp, key, {}, weight});
  }

  [[nodiscard]] VersionBytes packed() const {
    constexpr size_t kLeastGroupBytes = 16 << 10;
    VersionBytes packed;
    std::vector<Member> group;
    size_t bytes = 0;
    for (const auto& [version, items] : by_version_) {
      for (const Item& item : items) {
        group.emplace_back(version, &item);
        bytes += item.bytes();
      }
      if (bytes < kLeastGroupBytes && version != by_version_.rbegin()->first) continue;
      const double ratio =
          static_cast<double>(packed_bytes(group)) / static_cast<double>(std::exchange(bytes, 0));
      for (const auto& [of, item] : std::exchange(group, {}))
        packed[of] += ratio * item->weight * static_cast<double>(item->bytes());
    }
    return packed;
  }

 private:
  struct Item {
    Op op;
    std::string key;
    std::string value;
    double weight;

    [[nodiscard]] size_t bytes() const { return 1 + key.size() + value.size(); }
  };
  using Member = std::pair<Version, const Item*>;

  static size_t packed_bytes(std::vector<Member>& group) {
    std::ranges::stable_sort(group, {}, [](const Member& member) { return Bytes(member.second->key); });
    InstructionWriter out;
    size_t bytes = 0;
    for (const auto& [version, item] : group) {
      if (out.bytes() >= ChunkLimits().bytes) bytes += packed_size(out);
      out.add({.op = item->op, .record = {version, item->key, item->value}});
    }
    return bytes + packed_size(out);
  }

  std::map<Version, std::vector<Item>> by_version_;
};

// How well some of the values pack, by their versions.
std::map<Version, double> packing_of(const ChangedValues& values, const TargetTree& target) {
  std::map<Version, double> ratios;
  HeldTree tree(*target.pages, {whole_tree(*target.pages, target.root)});
  size_t first = 0;
  values.read_samples(target, first, [&](Bytes key, Bytes value) {
    ratios[tree.cell(key).value().value_version()] =
        static_cast<double>(estimate_compressed(value)) / static_cast<double>(value.size());
  });
  return ratios;
}

double nearest(const std::map<Version, double>& ratios, Version version) {
  const auto after = ratios.lower_bound(version);
  if (after == ratios.begin()) return ratios.empty() ? 1 : after->second;
  const auto before = std::prev(after);
  return (after == ratios.end() || version - before->first < after->first - version ? before : after)->second;
}

}  // namespace

std::optional<uint64_t> estimate_delta_pages(const Snapshot& target, Version floor) {
  if (target.root().birth <= floor) return 0;
  return estimate(target.pages(), target.root(), floor, kSamples).transform([](double pages) {
    return static_cast<uint64_t>(pages);
  });
}

bool DeltaSurvey::advance(const TargetTree& target) {
  if (target.root.birth <= floor_) return true;
  if (!values_.done()) {
    values_.advance(target);
    return false;
  }
  const ChangedValues& values = values_.found();
  if (next_sample_ == 0) size_ = Sampler(*target.pages, floor_).run(target.root);
  size_.value_pages = values.bytes / target.pages->geometry().page_size + values.count;
  return values.read_samples(target, next_sample_, [&](Bytes /*key*/, Bytes value) {
    const uint64_t bytes = values.bytes / values.samples.size() * estimate_compressed(value) / value.size();
    size_.value_bytes += bytes;
    size_.bytes += bytes;
    size_.stored_bytes += bytes;
  });
}

DeltaSize estimate_delta(const TargetTree& target, Version floor) {
  DeltaSurvey survey{Floors(floor)};
  while (!survey.advance(target)) {
  }
  return survey.size();
}

DeltaProfile::DeltaProfile(const TargetTree& target, Version floor) {
  if (target.root.birth <= floor) return;
  SampledCells cells;
  VersionBytes large;
  // A few leaves can hold most of the bytes in large values, so a sample of leaves is only the second best.
  ValueFinder finder(Floors(floor), ValueFinder::Aim::kEstimate, [&](const Cell& cell, uint64_t bytes) {
    large[cell.value_version()] += static_cast<double>(bytes);
  });
  finder.advance(target);
  Sampler(*target.pages, floor, [&](const Cell& cell, double weight) {
    cells.add(cell, weight, floor);
    const Version written = cell.value_version();
    if (written > floor && cell.large() && !finder.has_passed(cell.key.str()))
      large[written] += weight * cell.large_size;
  }).run(target.root);
  VersionBytes packed = cells.packed();
  const std::map<Version, double> ratios = packing_of(finder.found(), target);
  for (const auto& [version, bytes] : large) packed[version] += bytes * nearest(ratios, version);

  // A sum is kept only if it is a hundredth above the last, so there are few.
  for (double sum = 0; const auto& [version, bytes] : packed) {
    sum += bytes;
    if (bytes_from_.empty() || sum > 1.01 * bytes_from_.begin()->second) bytes_from_[version] = sum;
  }
}

double DeltaProfile::bytes_after(Version base) const {
  const auto first = bytes_from_.upper_bound(base);
  return first == bytes_from_.end() ? 0 : first->second;
}

}  // namespace tidemark
