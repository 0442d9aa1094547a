#include "replica/offline/scratch_store.h"

#include <spdlog/spdlog.h>

#include "store/directory.h"

namespace tidemark {

ScratchStore::ScratchStore(Environment environment, const Path& parent, Geometry geometry,
                           StoreOptions options)
    : disk_(environment.disk),
      directory_(parent / fmt::format("tidemark-scratch-{:016x}", environment.random.next())) {
  disk_.make_directory(directory_);
  create_store(environment, directory_, geometry, {});
  options.log_segment_bytes = 4096;
  store_ = std::make_unique<Store>(environment, directory_, std::move(options));
  // The store keeps it open, and without a name no kill can leave its pages behind.
  disk_.remove(directory_ / kDataFile);
}

ScratchStore::~ScratchStore() {
  store_.reset();
  try {
    destroy_store(disk_, directory_);
    disk_.remove(directory_);
  } catch (const Error& error) {
    spdlog::warn("{} can be removed: {}", directory_.string(), error.what());
  }
}

}  // namespace tidemark
