// The pages of one version, wherever they are kept.
#pragma once

#include "store/snapshot.h"

namespace tidemark {

struct TargetTree {
  static TargetTree of(const SnapshotPtr& snapshot) {
    return {{snapshot, &snapshot->pages()}, snapshot->root(), snapshot->version()};
  }

  std::shared_ptr<const PageSource> pages;  // keeps all that the root leads to
  Ref root;
  Version version = 0;
};

}  // namespace tidemark
