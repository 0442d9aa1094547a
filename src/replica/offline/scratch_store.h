#pragma once

#include "store/store.h"

namespace tidemark {

// An empty store in a new directory under `parent`, which goes with it.
class ScratchStore {
 public:
  ScratchStore(Environment environment, const Path& parent, Geometry geometry,
               StoreOptions options = {.cache_bytes = 1 << 20});
  ScratchStore(const ScratchStore&) = delete;
  ~ScratchStore();

  [[nodiscard]] Store& store() const { return *store_; }
  [[nodiscard]] const Path& directory() const { return directory_; }

 private:
  Disk& disk_;
  const Path directory_;
  std::unique_ptr<Store> store_;
};

}  // namespace tidemark
