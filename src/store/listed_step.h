// A step that the log holds as the list of its pages: see tree/page_list.h.
#pragma once

#include "store/tree/step_lister.h"

namespace tidemark {

struct ListedStep {
  Label label;
  Bytes list;

  // The whole record, or nothing as for StepLister::write.
  static std::optional<std::string> encode(const Snapshot& base, const Target& target,
                                           const StepLister& lister);
  // Throws Error(kCorrupt) if the record is malformed, or was made on another tree.
  static ListedStep decode(const Snapshot& base, Bytes record);
};

bool holds_listed_step(Bytes record);

}  // namespace tidemark
