#include "store/empty_snapshot.h"

#include "io/read_only_disk.h"
#include "page/page_writer.h"

namespace tidemark {

EmptySnapshot::EmptySnapshot(Geometry geometry)
    : no_file_(make_empty_file()),
      pages_(*no_file_, health_, geometry, 0, SegmentUse(geometry)),
      leaf_(make_empty_leaf(geometry.page_size)),
      snapshot_(pages_, Ref::to_unsaved(&*leaf_, 0), {}, 1, nullptr) {}

}  // namespace tidemark
