// The files that `import` reads.
#include <sys/mman.h>
#include <unistd.h>

#include "cli/records/record.h"
#include "fuzz/targets/target.h"
#include "io/descriptor.h"

namespace tidemark::fuzz {
namespace {

using Read = void (*)(cli::InputFile&, const cli::RecordSink&);

Target import_of(Read read, const std::string& sample) {
  const auto parse = [read](Bytes input) {
    const Descriptor memory(::memfd_create("import", MFD_CLOEXEC));
    TIDEMARK_CHECK(::write(memory.get(), input.data(), input.size()) == std::ssize(input));
    cli::InputFile file(fmt::format("/proc/self/fd/{}", memory.get()));
    std::string last;  // a copy, so that a view of freed bytes is caught
    read(file, [&](Bytes key, cli::RecordValue value) { last.assign(key).append(value.value_or("")); });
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
{"key_base64":"Yg==","deleted":true}
)")},
      {"csv", import_of(cli::kCsv.read, "key,value\r\na,\"b\"\"\nc\"\r\nd,e\r\n")},
      {"spreadsheet", import_of(read_sheet, "sep=;\nPort; ID; Note\nOslo; 7; \"a;b\"\nKiel; 8; c\n")},
  };
}

}  // namespace tidemark::fuzz
