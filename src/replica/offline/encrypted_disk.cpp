#include "replica/offline/encrypted_disk.h"

#include <map>
#include <mutex>

#include "history/openssl.h"

namespace tidemark {
namespace {

constexpr size_t kCipherSector = 512;

uint64_t sector_start(uint64_t offset) { return offset / kCipherSector * kCipherSector; }
uint64_t sector_end(uint64_t offset) { return sector_start(offset + kCipherSector - 1); }

// What all handles of one file share.
struct CipherState {
  std::array<uint8_t, 64> key{};
  std::mutex mutex;   // a write reads the sectors at its ends, and writes them back
  uint64_t size = 0;  // under the mutex; the file itself has whole sectors
};

class EncryptedSectors final : public File {
 public:
  EncryptedSectors(std::unique_ptr<File> file, std::shared_ptr<CipherState> state)
      : file_(std::move(file)), state_(std::move(state)) {}

  size_t read(uint64_t offset, std::span<char> into) override {
    const uint64_t end = std::min(size(), offset + into.size());
    if (end <= offset) return 0;
    std::string sectors(sector_end(end) - sector_start(offset), '\0');
    read_sectors(sector_start(offset), sectors);
    return sectors.copy(into.data(), end - offset, offset % kCipherSector);
  }
  size_t read_from_device(uint64_t offset, std::span<char> into) override { return read(offset, into); }
  void write(uint64_t offset, Bytes bytes) override {
    const std::lock_guard lock(state_->mutex);
    encrypt_and_write(offset, bytes);
  }
  uint64_t size() override {
    const std::lock_guard lock(state_->mutex);
    return state_->size;
  }
  void truncate(uint64_t size) override {
    const std::lock_guard lock(state_->mutex);
    if (size < state_->size) encrypt_and_write(size, std::string(sector_end(size) - size, '\0'));
    file_->truncate(sector_end(size));
    state_->size = size;
  }
  bool discard(uint64_t offset, uint64_t size) override {
    return offset % kCipherSector == 0 && size % kCipherSector == 0 && file_->discard(offset, size);
  }
  void drop_cached_copy() override { file_->drop_cached_copy(); }
  void sync() override { file_->sync(); }
  void prefetch(uint64_t offset, uint64_t size) override { file_->prefetch(offset, size); }
  bool try_lock() override { return file_->try_lock(); }

 private:
  void read_sectors(uint64_t start, std::span<char> sectors) {
    file_->read(start, sectors);
    run_cipher(start, sectors, false);
  }

  void encrypt_and_write(uint64_t offset, Bytes bytes) {
    if (bytes.empty()) return;
    const uint64_t start = sector_start(offset);
    const uint64_t end = offset + bytes.size();
    std::string sectors(sector_end(end) - start, '\0');
    if (offset != start) read_sectors(start, std::span(sectors).first(kCipherSector));
    if (end != sector_end(end)) read_sectors(sector_start(end), std::span(sectors).last(kCipherSector));
    bytes.copy(sectors.data() + (offset - start), bytes.size());
    run_cipher(start, sectors, true);
    file_->write(start, sectors);
    state_->size = std::max(state_->size, end);
  }

  // A sector of zeros stays as it is, so that holes read as zeros.
  void run_cipher(uint64_t start, std::span<char> sectors, bool encrypts) const {
    const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher(EVP_CIPHER_CTX_new());
    bool works = cipher && EVP_CipherInit_ex2(cipher.get(), EVP_aes_256_xts(), state_->key.data(), nullptr,
                                              encrypts ? 1 : 0, nullptr) == 1;
    for (size_t at = 0; works && at < sectors.size(); at += kCipherSector) {
      if (Bytes(&sectors[at], kCipherSector).find_first_not_of('\0') == Bytes::npos) continue;
      const std::array<uint64_t, 2> tweak{start + at};
      auto* const sector = reinterpret_cast<unsigned char*>(&sectors[at]);
      int written = 0;
      works = EVP_CipherInit_ex2(cipher.get(), nullptr, nullptr, unsigned_data(bytes_of(tweak)), -1,
                                 nullptr) == 1 &&
              EVP_CipherUpdate(cipher.get(), sector, &written, sector, kCipherSector) == 1;
    }
    require_openssl(works, "encrypt a temporary file");
  }

  const std::unique_ptr<File> file_;
  const std::shared_ptr<CipherState> state_;
};

class EncryptedDisk final : public Disk {
 public:
  EncryptedDisk(Disk& disk, Random& random) : disk_(disk), random_(random) {}

  std::unique_ptr<File> open(const Path& path, Open mode) override {
    auto file = disk_.open(path, mode);
    const std::lock_guard lock(mutex_);
    std::shared_ptr<CipherState>& state = files_[path];
    if (!state) state = std::make_shared<CipherState>(random_.next<decltype(CipherState::key)>());
    return std::make_unique<EncryptedSectors>(std::move(file), state);
  }
  void rename(const Path& from, const Path& to) override {
    disk_.rename(from, to);
    const std::lock_guard lock(mutex_);
    files_[to] = std::exchange(files_[from], nullptr);
  }
  void remove(const Path& path) override {
    disk_.remove(path);
    const std::lock_guard lock(mutex_);
    files_.erase(path);
  }

  bool exists(const Path& path) override { return disk_.exists(path); }
  FileTimes times(const Path& path) override { return disk_.times(path); }
  std::vector<std::string> list(const Path& directory) override { return disk_.list(directory); }
  void make_directory(const Path& directory) override { disk_.make_directory(directory); }
  void sync_directory(const Path& directory) override { disk_.sync_directory(directory); }
  Path canonical(const Path& path) override { return disk_.canonical(path); }
  std::optional<uint64_t> free_bytes(const Path& directory) override { return disk_.free_bytes(directory); }

 private:
  Disk& disk_;
  Random& random_;
  std::mutex mutex_;
  std::map<Path, std::shared_ptr<CipherState>> files_;
};

}  // namespace

std::unique_ptr<Disk> make_encrypted_disk(Disk& disk, Random& random) {
  return std::make_unique<EncryptedDisk>(disk, random);
}

}  // namespace tidemark
