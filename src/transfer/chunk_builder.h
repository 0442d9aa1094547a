// Carries out one chunk's instructions. Every one is checked, since a chunk may come from anyone.
#pragma once

#include <atomic>

#include "io/spare_threads.h"
#include "transfer/amender.h"
#include "transfer/branches.h"
#include "transfer/leaf_patching.h"
#include "transfer/patched_leaf.h"
#include "transfer/stored_leaves.h"

namespace tidemark {

class ChunkBuilder {
 public:
  struct Manner {
    SpareThreads threads;
    LeafPatching* patching = nullptr;  // only without threads
    bool asked_for = false;            // the disk has been asked for the held pages already
    bool trusts_patches = false;       // of Op::kPatchLeaf
    bool checks_held = true;           // if not, only the hashes of the leaves that it makes show a bad one
  };

  // Advances the state, which then views the chunk. After an Error the state is unusable.
  static void run(Draft& draft, const Ref& base, RebuildState& state, const ChunkParts& chunk,
                  const Manner& manner);

 private:
  // What the threads that build one chunk share.
  struct Job {
    const ChunkParts& chunk;
    const Ref& base;
    std::span<const PartialTree> partial_trees;
    const Manner& manner;
    std::atomic<uint64_t> pages = 0;
    std::optional<StoredLeafReader> stored_leaves{};
  };

  ChunkBuilder(Draft& draft, Job& job, RebuildState& state);
  void read_branches_ahead(const BranchList& branch_list);
  void build_branch_list(BranchList& branch_list);
  // Returns the instructions that are left.
  InstructionReader begin_branch(const Branch& branch);
  void build_trunk(std::span<const BranchList> branch_lists);
  void read_all_ahead(const InstructionReader& reader);
  // Carries out the next instruction.
  void execute(InstructionReader& reader);
  void begin(const Instruction& instruction);
  // `rest` follows the instruction.
  void open(const Instruction& instruction, InstructionReader& rest);
  // The level of the page that an opening would be in, or 0.
  [[nodiscard]] unsigned open_level() const;
  // For the amender and the splicer.
  PageHandle load_held(const Ref& ref, const Key& key, bool leaf);
  // Each makes the leaf that has been opened, and passes its instructions, if the splicer takes it. The first
  // is for one that has the range of a held leaf.
  std::optional<Ref> amend_leaf(const Amender::Child& held, InstructionReader& rest);
  std::optional<Ref> splice_leaf(const KeyRange& range, InstructionReader& rest);
  // The leaf's patch, if that is what the next opening begins, and it has one.
  std::optional<LeafPatch> next_patch();
  // Passes the instructions of a leaf that has been made from its patch.
  void skip_leaf(InstructionReader& rest);
  // The page that the instruction opens in the top one.
  OpenPage child_for(const Instruction& opening);
  void add_patched_leaf(const Instruction& opening, const PatchRecord& record);
  void add_stored_leaf(Bytes record, Version birth);
  [[nodiscard]] Version birth_by(const Instruction& closing) const;
  // Without a birth, that of its newest entry.
  void close(std::optional<Version> birth, const StoredLeaf* stored = nullptr);
  // Ends the top page, which has become `ref`.
  void attach(const Ref& ref);
  // Without a count, the rest of the held page.
  void copy(std::optional<uint64_t> given);
  Bytes whole_key(Bytes rest);
  void change_held_cell(Op op, const Record& record);
  void borrow(const Record& record);
  void add_cell(Bytes key, Bytes value, Version stamp);
  Cell small_cell(const Key& key, Bytes value, Version stamp);
  void finish();

  // This and the next two end the amender's turn.
  OpenPage& top();
  // The top page, which must be of this kind and able to take another entry.
  OpenPage& open_parent();
  OpenPage& open_leaf();
  [[nodiscard]] bool filled(const OpenPage& parent) const;
  void count_pages(uint64_t pages);

  Draft& draft_;
  Geometry geometry_;
  RebuildState& state_;
  const ChunkParts& chunk_;
  const std::optional<StoredLeafReader>& stored_leaves_;
  std::string stored_flat_;
  HeldPages held_pages_;
  LeafPatching* patching_;
  bool trusts_patches_;
  Access leaf_access_;
  bool prompt_ = false;  // it notes the first held page that it has to wait for
  bool met_the_disk_ = false;
  Amender amender_;
  LeafSplicer splicer_;
  bool may_amend_ = true;  // or splice
  FieldPatcher field_patcher_;
  std::atomic<uint64_t>& pages_;
  uint64_t written_age_ = 0;  // from kWritten, for the next cell
  uint64_t key_prefix_ = 0;   // from kKeyPrefix, likewise
  std::vector<Cells> spare_cells_;
};

}  // namespace tidemark
