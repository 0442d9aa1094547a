// A second copy of a witness's tally, as the name of an empty file in a folder beside it. A tool can put an
// old attribute back, but an old name only on a new file, and the witness knows this file as it does a
// canary. It has a folder to itself so that a rename needs no room, and seldom falls between a tool's listing
// and its look at the file.
#pragma once

#include "history/canary.h"

namespace tidemark {

class NamedTally {
 public:
  NamedTally(Disk& disk, const Path& witness)
      : disk_(&disk), folder_(Path(witness).replace_extension(".tally")) {}

  // Takes up that file, and returns its tally. Nothing if it has gone.
  std::optional<FileTally> find(const Canary& file);
  // The file in use. If there is none it makes one, durably and in place of any other, unless the disk is
  // full.
  Canary file(bool identities_last);
  // Once no slot that counts names the file.
  void let_go() { file_ = {}; }
  [[nodiscard]] bool has_gone() const;

  // Whether no other file can pass for it, whatever its name.
  [[nodiscard]] bool is_known_by_birth() const { return !file_.none() && has_birth_; }

  // Both return whether they did it. They do nothing without the file, or without room.
  bool raise(const FileTally& tally);
  bool sync();
  void remove_folder();

 private:
  [[nodiscard]] bool is(const Canary& file, const Path& path) const;
  [[nodiscard]] std::vector<std::string> names() const;

  Disk* disk_;
  Path folder_;
  Canary file_;
  std::string name_;
  bool has_birth_ = false;
  bool unsynced_ = false;
};

}  // namespace tidemark
