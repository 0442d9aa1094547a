// Backups and delta files, to and from a running node.
#include <deque>
#include <future>

#include "cli/node/local.h"
#include "cli/remote/connect.h"
#include "cli/remote/members.h"
#include "cli/shell/file_keys.h"
#include "cli/shell/files.h"
#include "cli/shell/progress.h"
#include "cli/shell/text.h"
#include "replica/body_header.h"
#include "replica/encrypted_file.h"
#include "replica/offline/directory_backup.h"

namespace tidemark::cli {
namespace {

// Enough to keep a long link busy.
constexpr unsigned kPiecesInFlight = 8;
constexpr auto kOutputPatience = std::chrono::milliseconds(200);

struct WantedFile {
  BodyFileKind kind;
  std::string_view what;
  std::vector<Bytes> request;
  std::vector<Recipient> recipients;
  bool previous_release = false;
};

FileLists lists_of_backup(Bytes start) {
  const auto source = [&](std::span<char> into) {
    const size_t size = start.copy(into.data(), into.size());
    start.remove_prefix(size);
    return size;
  };
  const BodyFileReader reader(source, BodyFileKind::kBackup);
  ByteReader fields(reader.header());
  BodyHeader::decode(fields);
  return FileLists::decode(fields.rest());
}

// A backup's chunks are those that a follower of 0.5.0 is sent, so only its header can be in the way.
void require_previous_release_reads(const FileLists& lists) {
  if (lists.keys) {
    fail(Code::kConflict,
         "this database's key has been rotated, which release 0.5.0 cannot check. No backup was written. To "
         "go "
         "back, export the data into a new database");
  }
}

// Returns whether the file is encrypted, by the node or here.
bool download_from(const Attempt& at, const FileCommand& command, const WantedFile& wanted) {
  OutputFile file(command.file);
  Client client = connect_to(at.address, client_options(command.remote), at.database);
  Progress progress(fmt::format("Writing the {}", wanted.what));
  const int64_t version = client.call(wanted.request).integer;
  bool encrypted = false;
  const auto write = [&](Bytes bytes) {
    if (file.size() == 0) encrypted = is_encrypted(wanted.kind, bytes);
    file.write(bytes);
  };
  FileEncrypter encrypter(write, wanted.kind, wanted.recipients);
  std::deque<Reply> arrived;
  size_t awaited = 0;
  const auto receive = [&] {
    arrived.push_back(client.receive());
    --awaited;
  };
  // One piece is encrypted and written while the next arrives.
  std::future<void> writing = std::async(std::launch::deferred, [] {});
  for (bool last = false; !last;) {
    for (; awaited + arrived.size() < kPiecesInFlight; ++awaited) client.send({"NEXT"});
    if (arrived.empty()) receive();
    Reply piece = std::move(arrived.front());
    arrived.pop_front();
    last = piece.at(2).integer != 0;
    // While the output blocks, the node must not take us for a client that has stalled.
    while (!last && writing.wait_for(kOutputPatience) == std::future_status::timeout) {
      while (awaited > 0) receive();
      client.call({"PING"});
    }
    writing.get();
    progress.update(file.size(), piece.at(1).integer / 1000.0);
    if (wanted.previous_release && file.size() == 0)
      require_previous_release_reads(lists_of_backup(piece.at(0).text));
    writing =
        std::async(std::launch::async, [&, piece = std::move(piece)] { encrypter.write(piece.at(0).text); });
  }
  writing.get();
  encrypter.finish();
  file.finish();
  progress.finish(fmt::format("Wrote the {} of version {} to {}{}", wanted.what, version,
                              command.file.string(), encrypted ? ", encrypted" : ""),
                  file.size());
  return encrypted;
}

bool download(const FileCommand& command, const WantedFile& wanted) {
  bool encrypted = false;
  start_over_until_done(command.remote.address, client_options(command.remote), command.file,
                        [&](const Attempt& at) { encrypted = download_from(at, command, wanted); });
  return encrypted;
}

void back_up_stopped_node(const BackupCommand& command) {
  if (command.slice) fail(Code::kInvalid, "--slice needs a running node");
  const std::vector<Recipient> recipients = read_recipients(command.encrypt_to);
  OutputFile file(command.file);
  Progress progress("Writing the backup");
  FileEncrypter encrypter([&](Bytes bytes) { file.write(bytes); }, BodyFileKind::kBackup, recipients);
  const Version version = back_up_directory(
      system_environment(), replica_options({command.remote.address, command.state_directory}),
      [&](const FileLists& lists) {
        if (command.previous_release) require_previous_release_reads(lists);
      },
      encrypter.sink(), [&](uint32_t permille) { progress.update(file.size(), permille / 1000.0); });
  encrypter.finish();
  file.finish();
  progress.finish(fmt::format("Wrote the backup of version {} to {}{}", version, command.file.string(),
                              recipients.empty() ? "" : ", encrypted"),
                  file.size());
}

// The node is silent until it has applied all of a file, so another connection asks whether it is at work.
void await_apply(Client& client, const Remote& remote) {
  constexpr std::chrono::milliseconds kAskEvery{250};
  constexpr Duration kLongestSync = std::chrono::minutes(1);
  client.flush();
  std::string written;
  for (Instant moved = Instant::clock::now();
       !client.wait_for_reply(kAskEvery) && Instant::clock::now() < moved + kLongestSync;) {
    const std::string pages = connect(remote).info()["store_pages_written"];
    if (std::exchange(written, pages) != pages) moved = Instant::clock::now();
  }
}

}  // namespace

void run_backup(const BackupCommand& command) {
  if (command.previous_release && !command.encrypt_to.empty())
    fail(Code::kInvalid, "release 0.5.0 cannot read an encrypted backup, so leave --encrypt-to out");
  if (std::error_code absent; std::filesystem::is_directory(command.remote.address, absent))
    return back_up_stopped_node(command);
  std::vector<Bytes> request{"BACKUP"};
  if (command.slice) request.insert(request.end(), {"SLICE", *command.slice});
  download(command, {BodyFileKind::kBackup, command.slice ? "slice's backup" : "backup", request,
                     read_recipients(command.encrypt_to), command.previous_release});
}

void run_ticket(const FileCommand& command) {
  write_whole_file(command.file, connect(command.remote).call({"TICKET"}).text);
  say(fmt::format("Wrote the ticket to {}. Give it to 'tidemark delta make' on a newer node.\n",
                  command.file.string()));
}

void run_make_delta(const MakeDeltaCommand& command) {
  if (command.slice && command.trust)
    fail(Code::kInvalid, "a slice's ticket is always signed, so give --slice without --trust");
  const std::string ticket = read_small_file(command.ticket);
  std::vector<Bytes> request{"DELTA", "MAKE", ticket};
  if (command.slice) request.insert(request.end(), {"SLICE", *command.slice});
  if (command.trust) request.emplace_back("TRUST");
  if (!command.token.empty()) request.insert(request.end(), {"FOR", command.token});
  if (command.plain) request.emplace_back("PLAIN");
  if (download(command, {BodyFileKind::kDelta, "delta", request}) || command.plain) return;
  fmt::print(stderr,
             "Warning: the delta is not encrypted, since the ticket or the node is from before release "
             "0.6.0. Whoever finds it can read it.\n");
}

void run_apply_delta(const FileCommand& command) {
  InputFile file(command.file);
  Client client = connect(command.remote);
  Progress progress("Applying the delta");
  client.call({"DELTA", "BEGIN"});
  unsigned in_flight = 0;
  for (Bytes block; !(block = file.next_block()).empty();) {
    client.send({"DELTA", "WRITE", block});
    for (++in_flight; in_flight >= kPiecesInFlight; --in_flight) client.receive().throw_if_error();
    progress.update(file.bytes_read(), file.fraction());
  }
  for (; in_flight > 0; --in_flight) client.receive().throw_if_error();
  const int64_t version = call_to_change(client, std::array<Bytes, 2>{"DELTA", "FINISH"}, [&] {
                            await_apply(client, command.remote);
                          }).integer;
  client.send({"VERSION"});
  const Reply shown = client.receive();
  progress.finish(shown.is_error() ? fmt::format("The follower has version {}, but answers reads with: {}",
                                                 version, without_controls(shown.text))
                                   : fmt::format("The follower now serves version {}", shown.at(0).integer),
                  file.bytes_read());
}

}  // namespace tidemark::cli
