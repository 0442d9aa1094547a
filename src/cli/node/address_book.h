// Loopback addresses that a trial cluster keeps from run to run, as lines of a use and an address.
#pragma once

#include <fstream>

#include "io/disk.h"
#include "io/free_address.h"

namespace tidemark::cli {

class AddressBook {
 public:
  explicit AddressBook(Path file) : file_(std::move(file)) {}

  [[nodiscard]] std::string address_for(const std::string& use) const {
    std::ifstream lines(file_);
    for (std::string name, address; lines >> name >> address;) {
      if (name == use) return address;
    }
    std::string address = free_address();
    if (!(std::ofstream(file_, std::ios::app) << use << ' ' << address << '\n' << std::flush))
      fail(Code::kIo, "cannot write to {}", file_.string());
    return address;
  }

 private:
  Path file_;
};

}  // namespace tidemark::cli
