// Reads side by side the pages that a TreeEditor would otherwise wait for in turn.
#pragma once

#include "io/spare_threads.h"
#include "store/commit.h"
#include "store/disk/page_file.h"

namespace tidemark {

// It leaves damage to the edits, which may not need that page.
void read_ahead_of_edits(PageFile& file, const Ref& root, std::span<const Operation> operations,
                         const SpareThreads& threads);

}  // namespace tidemark
