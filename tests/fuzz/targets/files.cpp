// What nodes read from disk. Each target puts the input in place of one file, and starts an engine there.
#include "fleet/uplink/inbox_file.h"
#include "fuzz/targets/specimen.h"
#include "node/rotation.h"
#include "replica/carried/carried.h"
#include "replica/carried/ticket.h"
#include "replica/node_files.h"
#include "replica/offline/offline.h"
#include "replica/primary/primary.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

using namespace std::chrono_literals;
using sim::kDataDirectory;

const ReplicaOptions kOptions{
    kDataDirectory, sim::kStateDirectory, {.cache_bytes = 1 << 20, .log_segment_bytes = 16 << 10}};

const sim::Founding& founding() { return sim::Founding::of(Specimen::get().geometry); }

struct Copy : SimEnvironment {
  explicit Copy(const SimDisk& of) {
    if (&of == &Specimen::get().ship) options.slice = Specimen::get().slice_token.value().identity().slice;
    if (&of == &Specimen::get().cold) options.store = kColdSettings.store;
    disk.copy_tree(of, "/", "/");
    disk.set_largest_file(16 << 20);
  }

  std::unique_ptr<Follower> open_follower() {
    return Follower::open(*this, scheduler, options, founding().key.public_key(), "fuzz");
  }
  std::unique_ptr<Replica> open() {
    if (!disk.exists(kDataDirectory / kKeyFile)) return open_follower();
    return Primary::open(*this, scheduler, options);
  }

  ReplicaOptions options = kOptions;
};

// The last of the specimen's files that has this in its path.
Target file_of(SimDisk Specimen::* machine, std::string_view name) {
  const auto path = [=] {
    const std::vector<Path> files = (Specimen::get().*machine).files();
    const auto found = std::find_if(files.rbegin(), files.rend(), [&](const Path& file) {
      return file.native().contains(name) && file.extension() != ".seal";
    });
    TIDEMARK_CHECK(found != files.rend());
    return *found;
  };
  const auto sample = [=] {
    Copy copy(Specimen::get().*machine);
    return Samples{read_file(copy.disk, path())};
  };
  const auto parse = [=](Bytes input) {
    Copy copy(Specimen::get().*machine);
    // Or else the sound copy would be used.
    if (name == "header.1") copy.disk.remove(kDataDirectory / "header.0");
    replace_file(copy.disk, path(), input);
    std::unique_ptr<Replica> replica = copy.open();
    copy.scheduler.run_for(1100ms);
    replica->stop();
    replica.reset();
    verify_directory(copy, copy.options);
  };
  return {sample, parse};
}

void restore_backup(Bytes input) {
  SimEnvironment world;
  replace_file(world.disk, "/backup", input);
  restore_directory(world, kOptions, "/backup");
  TIDEMARK_CHECK(verify_directory(world, kOptions).problems.empty());
}

template <class T>
T outcome_of(SimEnvironment& world, const std::function<void(Done<T>)>& call) {
  auto result = world.await<std::expected<T, Error>>(call);
  if (!result) throw Error(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

void answer_ticket(Bytes input) {
  Copy copy(Specimen::get().follower);
  const auto follower = copy.open_follower();
  follower->give_up_asking();
  const auto workers = copy.scheduler.make_executor("workers", 1);
  const Ticket ticket = Ticket::decode(input, follower->keys());
  require_terms(ticket, {}, {}, {});
  if (!ticket.revocations.empty()) Revocations().merge(ticket.revocations, follower->keys());
  const auto download = outcome_of<std::unique_ptr<Download>>(
      copy, [&](auto done) { start_delta_file(*follower, *workers, ticket, {}, std::move(done)); });
  outcome_of<Download::Piece>(copy, [&](auto done) { download->next(std::move(done)); });
}

void read_slice_ticket(Bytes input) {
  const Ticket ticket = Ticket::decode(input, KeyRing(founding().key.public_key()));
  TIDEMARK_CHECK(!ticket.signer || ticket.slice == Specimen::get().slice_token.value().identity().slice);
}

void apply_delta_file(SimDisk Specimen::* machine, Bytes input) {
  Copy copy(Specimen::get().*machine);
  const auto follower = copy.open_follower();
  const auto workers = copy.scheduler.make_executor("workers", 1);
  const auto upload = accept_delta_file(*follower, *workers, copy.disk, kDataDirectory);
  outcome_of<void>(copy, [&](auto done) { upload->write(std::string(input), std::move(done)); });
  outcome_of<Version>(copy, [&](auto done) { upload->finish(std::move(done)); });
}

// What a crash leaves of a delta in memory has the format of a delta file.
void resume_from_chunks(Bytes input) {
  Copy copy(Specimen::get().staging);
  copy.disk.remove(kDataDirectory / "staging");
  replace_file(copy.disk, kDataDirectory / kReceivedFile, input);
  const auto follower = copy.open_follower();
  const Want want = copy.await<Want>([&](auto done) { follower->want(std::move(done)); });
  if (!want.partial) fail(Code::kCorrupt, "it kept none of the chunks");
}

Samples inbox_samples() {
  Copy copy(Specimen::get().staging);
  const auto follower = copy.open_follower();
  const Want want = copy.await<Want>([&](auto done) { follower->want(std::move(done)); });
  InboxFile file(copy.disk, kDataDirectory / kInboxFile, want.partial.value().offer);
  file.append({.ends_chunk = true, .bytes = "a whole chunk"});
  file.append({.chunk = 1, .bytes = "part of one"});
  const std::string plain = read_file(copy.disk, kDataDirectory / kInboxFile);
  file.become_ring(1);
  for (uint64_t chunk = 1; chunk < 12; ++chunk) {
    const InboxFile::Extent part =
        file.append({.chunk = chunk, .ends_chunk = true, .bytes = std::string(999, 'r')});
    if (file.is_in_ring(part.begin)) file.pass(part.begin);
  }
  return {plain, read_file(copy.disk, kDataDirectory / kInboxFile)};
}

void open_inbox(Bytes input) {
  Copy copy(Specimen::get().staging);
  replace_file(copy.disk, kDataDirectory / kInboxFile, input);
  InboxFile::Found found;
  InboxFile file(copy.disk, kDataDirectory / kInboxFile, found);
  for (const auto& [part, extent] : found.chunks) file.read(extent);
}

PrimaryKey rotated() {
  SimEnvironment world;
  return RootKey(founding().key).rotate(founding().key.public_key(), nullptr, {CarriedHash()}, world);
}

auto sample(std::string Specimen::* file) {
  return [=] { return Samples{Specimen::get().*file}; };
}

}  // namespace

Targets file_targets() {
  return {
      {"pages", file_of(&Specimen::primary, "/data/data")},
      {"header", file_of(&Specimen::primary, "header.1")},
      {"log", file_of(&Specimen::primary, "/log.")},
      {"ids", file_of(&Specimen::primary, "/ids.")},
      {"notes", file_of(&Specimen::primary, "/data/follower")},
      {"fleet", file_of(&Specimen::primary, "/data/fleet")},
      {"path", file_of(&Specimen::primary, "/data/path")},
      {"revocations", file_of(&Specimen::primary, "/data/revocations")},
      {"scrub", file_of(&Specimen::primary, "/data/scrub")},
      {"steps", file_of(&Specimen::follower, "/log.")},
      {"blind_steps", file_of(&Specimen::cold, "/log.")},
      {"proofs", file_of(&Specimen::follower, "/data/proofs")},
      {"copies", file_of(&Specimen::follower, ".copies")},
      {"witness", file_of(&Specimen::follower, ".witness")},
      {"staging", file_of(&Specimen::staging, "/staging")},
      {"chunks", {sample(&Specimen::delta_file), resume_from_chunks}},
      {"inbox", {inbox_samples, open_inbox}},
      {"backup",
       {[] { return Samples{Specimen::get().backup, Specimen::get().backup_with_slices}; }, restore_backup}},
      {"ticket", {sample(&Specimen::ticket), answer_ticket}},
      {"delta", {sample(&Specimen::delta_file), std::bind_front(apply_delta_file, &Specimen::staging)}},
      {"slice_definition", file_of(&Specimen::primary, "/data/slices/")},
      {"slice_mark", file_of(&Specimen::ship, "/data/slice")},
      {"slice_steps", file_of(&Specimen::ship, "/log.")},
      {"slice_backup", {sample(&Specimen::slice_backup), restore_backup}},
      {"slice_ticket", {sample(&Specimen::slice_ticket), read_slice_ticket}},
      {"slice_delta",
       {sample(&Specimen::slice_delta_file), std::bind_front(apply_delta_file, &Specimen::ship)}},
      {"token",
       {[] { return Samples{founding().follower_token.text(), Specimen::get().slice_token.value().text()}; },
        Token::parse}},
      {"key", {[] { return Samples{founding().key.text(), rotated().text()}; }, PrimaryKey::parse}},
      {"rotated_token", {[] { return Samples{rotated().own_token().text()}; }, Token::parse}},
      {"key_list", {[] { return Samples{rotated().list()->encode()}; }, KeyList::decode}},
      {"root_key", {[] { return Samples{RootKey(founding().key).text()}; }, RootKey::parse}},
      {"rotation_offer",
       {[] {
          return Samples{RotationOffer{.list = rotated().list(), .names = {"ship"}, .slices = {{}}}.encode()};
        },
        RotationOffer::decode}},
  };
}

}  // namespace tidemark::fuzz
