// The files that `import` reads, and the notes by which it and `export` resume.
#include <unistd.h>

#include <filesystem>

#include "cli/data/resume_note.h"
#include "cli/records/record.h"
#include "fuzz/targets/memory_file.h"
#include "fuzz/targets/target.h"
#include "io/environment.h"

namespace tidemark::fuzz {
namespace {

using Read = void (*)(cli::InputFile&, const cli::RecordSink&);

template <class Note>
Target note_like(const Note& note) {
  const auto sample = [note] {
    const Path path = std::filesystem::temp_directory_path() / fmt::format("tidemark-note-{}", ::getpid());
    note.save(path);
    Samples samples{read_file(system_environment().disk, path)};
    std::filesystem::remove(path);
    return samples;
  };
  return {sample, [](Bytes input) { TIDEMARK_CHECK(Note::load(MemoryFile(input).path()).has_value()); }};
}

Target import_of(Read read, const std::string& sample) {
  const auto parse = [read](Bytes input) {
    const MemoryFile memory(input);
    cli::InputFile file(memory.path());
    std::string last;  // a copy, so that a view of freed bytes is caught
    read(file, [&](Bytes key, cli::RecordValue value, const cli::Guard& guard) {
      last.assign(key).append(value.value_or(""));
      if (guard.value) last.append(guard.value->value_or(""));
    });
  };
  return {[sample] { return Samples{sample}; }, parse};
}

void read_sheet(cli::InputFile& file, const cli::RecordSink& sink) {
  cli::read_spreadsheet(file, "id", "row/", sink);
}

}  // namespace

Targets import_targets() {
  return {
      {"json_lines", import_of(cli::kJsonLines.read, R"({"key":"a\u00e9","value":{"n":[1]}}
{"key_base64":"Yg==","deleted":true,"if_value_base64":"Yg=="}
{"key":"c","value":"","if_absent":true,"if_unwritten_since":7}
)")},
      {"csv", import_of(cli::kCsv.read, "key,value\r\na,\"b\"\"\nc\"\r\nd,e\r\n")},
      {"spreadsheet", import_of(read_sheet, "sep=;\nPort; ID; Note\nOslo; 7; \"a;b\"\nKiel; 8; c\n")},
      {"import_note", note_like(cli::ImportNote{300, {10, 1}, {20, 2}, "key"})},
      {"export_note", note_like(cli::ExportNote{"job", 300, 10, 2000, "key"})},
  };
}

}  // namespace tidemark::fuzz
