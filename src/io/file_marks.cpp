#include "io/file_marks.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <array>
#include <charconv>
#include <map>
#include <ranges>
#include <system_error>

#include "base/hash.h"

namespace tidemark {
namespace {

// The numbers are in the name, since a copy would bring an old value along, but leaves other names alone.
constexpr std::string_view kTallyPrefix = "user.tidemark.";
// Of all but the first number, so that two names fit in an inode of ext4 and a sync writes no other block.
constexpr int kTallyBase = 36;

// AT_HANDLE_FID, of Linux 6.5: the handle need not open the file, so an overlay gives one too.
constexpr int kOnlyToCompare = 0x200;
// An overlay puts a header before the handle of the layer in which the file was made, even after a copy-up.
constexpr int kOverlayHandle = 0xf8;
constexpr size_t kOverlayHeaderBytes = 24;

[[noreturn]] void fail_with_errno(std::string_view action, const Path& path) {
  fail(Code::kIo, "cannot {} {}: {}", action, path.string(), std::generic_category().message(errno));
}

bool is_not_offered() { return errno == ENOTSUP || errno == ENOSYS || errno == EPERM || errno == EACCES; }

std::string tally_name(const FileTally& tally) {
  std::string name = fmt::format("{}{}", kTallyPrefix, tally[0]);
  for (const uint64_t number : std::span(tally).subspan(1)) {
    std::array<char, 16> digits{'.'};
    name.append(digits.data(), std::to_chars(&digits[1], &digits.back(), number, kTallyBase).ptr);
  }
  return name;
}

// Release 0.3.0 wrote only the first number.
FileTally parse_tally(Bytes numbers) {
  FileTally tally{};
  for (size_t index = 0; const auto each : std::views::split(numbers, '.')) {
    if (index == tally.size()) break;
    std::from_chars(each.data(), each.data() + each.size(), tally[index], index == 0 ? 10 : kTallyBase);
    ++index;
  }
  return tally;
}

// Each with its name.
std::optional<std::multimap<FileTally, std::string>> tallies(int descriptor, const Path& path) {
  std::string names(1024, '\0');
  ssize_t size = ::flistxattr(descriptor, names.data(), names.size());
  if (size < 0 && errno == ERANGE) {
    names.resize(XATTR_LIST_MAX);
    size = ::flistxattr(descriptor, names.data(), names.size());
  }
  if (size < 0 && is_not_offered()) return std::nullopt;
  if (size < 0) fail_with_errno("list the attributes of", path);
  std::multimap<FileTally, std::string> found;
  for (const auto each : std::views::split(Bytes(names.data(), size), '\0')) {
    const Bytes name(each);
    if (name.starts_with(kTallyPrefix)) found.emplace(parse_tally(name.substr(kTallyPrefix.size())), name);
  }
  return found;
}

}  // namespace

std::optional<FileTally> tally_of(int descriptor, const Path& path) {
  return tallies(descriptor, path).transform([](const auto& all) {
    return all.empty() ? FileTally() : all.rbegin()->first;
  });
}

bool raise_tally(int descriptor, const Path& path, const FileTally& tally) {
  const auto earlier = tallies(descriptor, path);
  if (!earlier) return false;
  if (::fsetxattr(descriptor, tally_name(tally).c_str(), "", 0, 0) != 0) {
    if (is_not_offered() || errno == ENOSPC || errno == EDQUOT) return false;
    fail_with_errno("set an attribute of", path);
  }
  // One that stays does no harm, and goes the next time.
  for (const auto& [each, name] : *earlier) {
    if (each < tally) ::fremovexattr(descriptor, name.c_str());
  }
  return true;
}

bool identity_can_lapse(const Path& path) {
  struct statfs found{};
  return ::statfs(path.c_str(), &found) == 0 && found.f_type == FUSE_SUPER_MAGIC;
}

// Unlike an inode's number, a handle has a generation, which changes when the inode is used again.
uint64_t identity_of(const Path& path) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> buffer{};
  auto* handle = new (buffer.data()) file_handle{.handle_bytes = MAX_HANDLE_SZ};
  int mount = 0;
  const auto ask = [&](int flags) {
    return ::name_to_handle_at(AT_FDCWD, path.c_str(), handle, &mount, flags) == 0;
  };
  if (!ask(kOnlyToCompare) && (errno != EINVAL || !ask(0))) {
    // A file system that cannot make one says that the room for it is too small.
    if (is_not_offered() || errno == EOVERFLOW) return 0;
    fail_with_errno("identify", path);
  }
  Bytes bytes(buffer.data() + sizeof(file_handle), handle->handle_bytes);
  if (handle->handle_type == kOverlayHandle) bytes.remove_prefix(std::min(kOverlayHeaderBytes, bytes.size()));
  return load_fixed<uint64_t>(bytes_of(sha256({bytes})).data());
}

}  // namespace tidemark
