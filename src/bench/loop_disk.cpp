#include "bench/loop_disk.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <array>
#include <fstream>

#include "bench/cleanup.h"
#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr double kSectorBytes = 512;
constexpr uint32_t kBlockSize = 4096;
// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, which Debian 12's headers lack.
constexpr unsigned long kShutDown = _IOR('X', 125, uint32_t);
constexpr uint32_t kWithoutFlushing = 2;

void keep_mounts_private() {
  checked(unshare(CLONE_NEWNS), "give each node a disk of its own, which needs root");
  checked(::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make the mounts private");
}

Descriptor open_or_fail(const std::string& path, int flags) {
  return Descriptor(checked(open(path.c_str(), flags | O_CLOEXEC, 0600), "open " + path));
}

}  // namespace

void copy_sparse(const std::filesystem::path& from, const std::filesystem::path& to,
                 const std::filesystem::path& log) {
  run_or_fail({"cp", "-RH", "--", from, to}, log);
}

LoopDisk::LoopDisk(std::filesystem::path mount_point, const DiskImage& image)
    : mount_point_(std::move(mount_point)), discards_(!image.directory.empty()) {
  [[maybe_unused]] static const bool once = (keep_mounts_private(), true);
  std::filesystem::create_directories(mount_point_);
  image_ = open_or_fail(image.directory.empty() ? mount_point_ : image.directory, O_TMPFILE | O_RDWR);
  if (image.copy_of.empty()) {
    checked(ftruncate(image_.get(), static_cast<off_t>(image.bytes / kBlockSize * kBlockSize)),
            "size a disk's image");
  } else {
    copy_sparse(image.copy_of, image_path(), log());
    // Or the host would still be writing it during the measurement.
    checked(fdatasync(image_.get()), "sync a disk's image");
  }
  attach();
  std::ifstream(std::filesystem::path("/sys/block") / std::filesystem::path(device_).filename() / "dev") >>
      number_;
  // Few inodes, written now, or the kernel would write their tables during the measurement.
  if (image.copy_of.empty())
    run_or_fail({"mkfs.ext4", "-qF", "-b4096", "-m0", "-N8192", "-Elazy_itable_init=0,nodiscard", device_},
                log());
  mount();
}

std::string LoopDisk::image_path() const { return fmt::format("/proc/{}/fd/{}", getpid(), image_.get()); }

LoopDisk::~LoopDisk() { umount2(mount_point_.c_str(), MNT_DETACH); }

void LoopDisk::attach() {
  const Descriptor control = open_or_fail("/dev/loop-control", O_RDWR);
  // Direct, so that the image's own cache does not stand in for the disk.
  const loop_config config{.fd = static_cast<uint32_t>(image_.get()),
                           .block_size = kBlockSize,
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO}};
  int result = 0;
  do {  // another program may take the free device first
    device_ =
        fmt::format("/dev/loop{}", checked(ioctl(control.get(), LOOP_CTL_GET_FREE), "find a loop device"));
    loop_ = open_or_fail(device_, O_RDWR);
    result = ioctl(loop_.get(), LOOP_CONFIGURE, &config);
  } while (result < 0 && errno == EBUSY);
  checked(result, "set up " + device_);
}

void LoopDisk::mount() const {
  checked(::mount(device_.c_str(), mount_point_.c_str(), "ext4", 0, discards_ ? "discard" : ""),
          "mount " + device_);
}

void LoopDisk::cut_power() const {
  checked(ioctl(open_or_fail(mount_point_, O_RDONLY).get(), kShutDown, &kWithoutFlushing),
          "cut a disk's power");
}

// The benchmark looks into the directory ten times a second, which makes it busy for a moment.
void LoopDisk::unmount() const {
  int result = 0;
  await(5, [&] { return (result = umount(mount_point_.c_str())) == 0 || errno != EBUSY; });
  checked(result, "unmount " + device_);
}

void LoopDisk::remount() const {
  unmount();
  mount();
}

void LoopDisk::save_image(const std::filesystem::path& copy) const {
  remount();  // so that all that was freed can be trimmed
  run_or_fail({"fstrim", mount_point_}, log());
  unmount();
  copy_sparse(image_path(), copy, log());
  checked(fdatasync(open_or_fail(copy, O_RDONLY).get()), "sync " + copy.string());
  mount();
}

DeviceTraffic LoopDisk::traffic() const {
  std::ifstream file(fmt::format("/sys/dev/block/{}/stat", number_));
  std::array<double, 7> fields{};
  for (double& field : fields) file >> field;
  return {fields[0], fields[2] * kSectorBytes, fields[4], fields[6] * kSectorBytes};
}

}  // namespace tidemark::bench
