// A second copy of a witness's tally, as the name of an empty file in a folder beside it. A tool can put an
// old attribute back, but an old name only on a new file, and the witness knows this file as it does a
// canary. It has a folder to itself so that a rename needs no room, and seldom falls between a tool's listing
// and its look at the file. That folder can take the attribute too, so that one sync makes both signs last.
#pragma once

#include "history/canary.h"

namespace tidemark {

class NamedTally {
 public:
  NamedTally(Disk& disk, const Path& witness)
      : disk_(&disk), folder_(Path(witness).replace_extension(".tally")) {}

  // Takes up that file, and returns its tally. Nothing if it has gone.
  std::optional<FileTally> find(const Canary& file);
  // The folder's attribute.
  [[nodiscard]] FileTally noted() const;
  // The file in use. If there is none it makes one, durably and in place of any other, unless the disk is
  // full.
  Canary file(bool identities_last);
  // Once no slot that counts names the file.
  void let_go() { file_ = {}; }
  [[nodiscard]] bool has_gone() const;

  // Returns false, and does nothing, without the file or without room.
  bool raise(const FileTally& tally);
  void sync();
  // After raise(): gives the folder the attribute, and syncs both. False if it cannot.
  bool note_and_sync(const FileTally& tally);
  void remove_folder();

 private:
  [[nodiscard]] bool is(const Canary& file, const Path& path) const;
  [[nodiscard]] std::vector<std::string> names() const;

  Disk* disk_;
  Path folder_;
  Canary file_;
  std::string name_;
  bool unsynced_ = false;
};

}  // namespace tidemark
