#pragma once

#include "replica/rig.h"

namespace tidemark {

// `ship_a` has the version of the backup. `ship_b` and `head` have a later one.
class Restore : public Rig {
 protected:
  Restore() {
    kept = write(600);
    join(ship_a);
    file = backup(head);
    lost = write(300);
    join(ship_b);
  }
  void restore_primary() {
    head.stop();
    restore(head, file);
    start_primary(head);
  }

  Version kept;
  Version lost;
  std::string file;
};

}  // namespace tidemark
