#pragma once

#include "io/environment.h"

namespace tidemark {

// For temporary copies. It encrypts every file by AES-XTS, under a key that is only ever in this process's
// memory, so what stays on the device is of no use to anyone. Its files must all be made through it.
std::unique_ptr<Disk> make_encrypted_disk(Disk& disk, Random& random);

}  // namespace tidemark
