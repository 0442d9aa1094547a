#include "bench/loop_disk.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <array>
#include <fstream>

#include "io/process.h"

namespace tidemark::bench {
namespace {

constexpr double kSectorBytes = 512;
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

LoopDisk::LoopDisk(std::filesystem::path mount_point, uint64_t bytes) : mount_point_(std::move(mount_point)) {
  [[maybe_unused]] static const bool once = (keep_mounts_private(), true);
  std::filesystem::create_directories(mount_point_);
  const Descriptor image = open_or_fail(mount_point_, O_TMPFILE | O_RDWR);
  checked(ftruncate(image.get(), static_cast<off_t>(bytes)), "size a disk's image");
  attach(image.get());
  std::ifstream(std::filesystem::path("/sys/block") / std::filesystem::path(device_).filename() / "dev") >>
      number_;

  // Few inodes, written now, or the kernel would write their tables during the measurement.
  const std::filesystem::path log = mount_point_.string() + ".mkfs.log";
  if (Process({"mkfs.ext4", "-qF", "-b4096", "-m0", "-N8192", "-Elazy_itable_init=0,nodiscard", device_}, log)
          .wait() != 0)
    fail(Code::kIo, "mkfs.ext4 failed:\n{}", tail_of(log));
  mount();
}

LoopDisk::~LoopDisk() { umount2(mount_point_.c_str(), MNT_DETACH); }

void LoopDisk::attach(int image) {
  const Descriptor control = open_or_fail("/dev/loop-control", O_RDWR);
  // Direct, so that the image's own cache does not stand in for the disk.
  const loop_config config{.fd = static_cast<uint32_t>(image),
                           .block_size = 4096,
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
  checked(::mount(device_.c_str(), mount_point_.c_str(), "ext4", 0, nullptr), "mount " + device_);
}

void LoopDisk::cut_power() const {
  checked(ioctl(open_or_fail(mount_point_, O_RDONLY).get(), kShutDown, &kWithoutFlushing),
          "cut a disk's power");
}

void LoopDisk::remount() const {
  checked(umount(mount_point_.c_str()), "unmount " + device_);
  mount();
}

DeviceTraffic LoopDisk::traffic() const {
  std::ifstream file(fmt::format("/sys/dev/block/{}/stat", number_));
  std::array<double, 7> fields{};
  for (double& field : fields) file >> field;
  return {fields[0], fields[2] * kSectorBytes, fields[4], fields[6] * kSectorBytes};
}

}  // namespace tidemark::bench
