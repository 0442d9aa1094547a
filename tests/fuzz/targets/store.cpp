// The data file's records, and stores that have patches, a dictionary and work for the cleaner.
#include <filesystem>

#include "base/byte_patch.h"
#include "fuzz/targets/target.h"
#include "page/page_image.h"
#include "page/page_pool.h"
#include "store/disk/manifest.h"
#include "store/disk/record.h"
#include "store/store.h"
#include "support/sim_environment.h"
#include "transfer/leaf_patches.h"

namespace tidemark::fuzz {
namespace {

constexpr Geometry kGeometry{512};
constexpr int kKeys = 1600;
const Path kDirectory = "/db";

Commit put(int first, int step, SeededRandom& random) {
  Commit commit;
  for (int i = first; i < kKeys; i += step)
    commit.put(fmt::format("key{:06}", i), SeededRandom(random.below(12)).bytes(50));
  return commit;
}

// In these programs every checksum is the same.
std::string with_our_checksums(const Path& file) {
  std::string content = read_file(system_environment().disk, file);
  const uint32_t checksum = crc32c("any");
  if (file.stem() == "header") store_fixed(&content[content.size() - sizeof checksum], checksum);
  for (size_t at = kGeometry.page_size; file.stem() == "data" && at < content.size();
       at += kGeometry.page_size)
    store_fixed(&content[at], checksum);
  return file.stem() == "log" ? std::string(content.size(), '\0') : content;
}

struct Stored {
  Stored() {
    create_store(world, kDirectory, kGeometry, {.version = 1});
    Store store(world, kDirectory, {.log_segment_bytes = 4096});
    for (int round = 0; round < 30; ++round) {
      const Commit commit = round < 2 ? put(0, 1, world.random) : put(round, 37, world.random);
      store.commit({&commit, 1});
      store.checkpoint();
      if (round == 1) sample_pages(*store.sync());
    }
    Health health;
    dictionaries = recover_manifest(world.disk, health, kDirectory).dictionaries;
    TIDEMARK_CHECK(!dictionaries.empty());

    old.make_directory(kDirectory);
    for (const Path& file : std::filesystem::directory_iterator(Path(TIDEMARK_GOLDEN) / "0.1.0-churned"))
      replace_file(old, kDirectory / file.filename(), with_our_checksums(file));
  }

  void sample_pages(const Snapshot& tree) {
    const std::string data = read_file(world.disk, kDirectory / "data");
    for (Ref ref = tree.root(); true;) {
      const PageHandle page = tree.pages().load(ref, Access::kOnce);
      PageImage::flatten(*page, flats.emplace_back());
      const Extent record = FileLayout(kGeometry).extent(ref.where);
      if (!ref.patch()) records.push_back(data.substr(record.offset, record.size));
      if (page->is_leaf()) return;
      ref = page->ref(0);
    }
  }

  SimEnvironment world;
  SimDisk old;  // as 0.1.0 wrote it
  std::vector<std::string> dictionaries;
  Samples flats;  // from the root to the first leaf
  Samples records;
};

Stored& stored() {
  static Stored stored;
  return stored;
}

void take_flat(Bytes flat) {
  Page* page = PagePool::take(kGeometry.page_size);
  const PageHandle owner = PageHandle::adopt(page);
  TIDEMARK_CHECK(!PageImage::from_flat(flat, {}, *page));
}

void take_record(Bytes record, const std::vector<std::string>& dictionaries) {
  PageCodec codec(kGeometry);
  codec.learn(dictionaries);
  std::string flat;
  expand_whole(codec, record, flat);
  take_flat(flat);
}

Samples patches() {
  const std::string& leaf = stored().flats.back();
  return {patch_record(1, leaf, std::string(leaf).replace(200, 3, "other"), 100).value()};
}

void take_patch(Bytes patch) {
  std::string flat;
  earlier_record(patch);
  expand_patch(patch, stored().flats.back(), flat);
  take_flat(flat);
}

Samples leaf_patches() {
  const std::string record = patches().front();
  LeafPatchWriter out(9);
  for (uint64_t source = 0; source < 3; ++source) {
    out.add(LeafPatch{source, 7, {}, Bytes(record).substr(kPatchHeaderBytes)});
    out.add(std::nullopt);
  }
  return {pack_leaf_patches(out.take())};
}

// As for one leaf that they all change.
void take_leaf_patches(Bytes packed) {
  const std::string raw = unpack_leaf_patches(packed);
  std::string joined;
  for (LeafPatchReader reader(raw, 9); !reader.done() && joined.size() <= kGeometry.page_size;) {
    if (const auto patch = reader.next(); patch && patch->bytes.size() <= kGeometry.page_size)
      joined = joined.empty() ? std::string(patch->bytes) : join_byte_patches(joined, patch->bytes);
  }
  take_patch(patch_record(1, joined));
}

Target file_of_store(bool old, const char* name) {
  const auto disk = [=]() -> SimDisk& { return old ? stored().old : stored().world.disk; };
  const auto parse = [=](Bytes input) {
    SimEnvironment world;
    world.disk.copy_tree(disk(), kDirectory, kDirectory);
    world.disk.set_largest_file(16 << 20);
    world.disk.remove(kDirectory / "header.0");
    replace_file(world.disk, kDirectory / name, input);
    Store store(world, kDirectory, {.cache_bytes = 64 << 10});
    store.verify();
    const Commit commit = put(0, 29, world.random);
    store.commit({&commit, 1});
    for (int step = 0; step < 30; ++step) {
      if (!store.upkeep().maintain()) store.checkpoint();
    }
  };
  return {[=] { return Samples{read_file(disk(), kDirectory / name)}; }, parse};
}

}  // namespace

Targets store_targets() {
  return {
      {"flat", {[] { return stored().flats; }, take_flat}},
      {"record", {[] { return stored().records; }, [](Bytes in) { take_record(in, stored().dictionaries); }}},
      {"patch", {patches, take_patch}},
      {"leaf_patches", {leaf_patches, take_leaf_patches}},
      {"dictionary",
       {[] { return Samples{stored().dictionaries.front()}; },
        [](Bytes in) { take_record(stored().records.back(), {std::string(in)}); }}},
      {"segments", file_of_store(false, "data")},
      {"segment_use", file_of_store(false, "header.1")},
      {"bare_pages", file_of_store(true, "data")},
      {"bare_use", file_of_store(true, "header.1")},
  };
}

}  // namespace tidemark::fuzz
