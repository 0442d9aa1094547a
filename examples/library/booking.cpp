// Books a slot on a ship, unless it is taken, and lists the bookings: booking DIR SLOT CUSTOMER
#include <tidemark/database.h>

#include <iostream>

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: booking DIR SLOT CUSTOMER\n";
    return 2;
  }
  try {
    tidemark::Database database(argv[1]);
    const std::string slot = std::string("slot/") + argv[2];
    const auto version = database.commit(tidemark::Batch().require_absent(slot).put(slot, argv[3]));
    std::cout << "booked at version " << version << '\n';

    database.view().scan("slot/", "slot0", [](std::string_view key, std::string_view customer) {
      std::cout << key << ' ' << customer << '\n';
      return true;
    });
  } catch (const tidemark::DatabaseError& error) {
    const bool is_taken = error.kind() == tidemark::DatabaseError::Kind::kConflict;
    std::cerr << (is_taken ? "that slot is taken" : error.what()) << '\n';
    return 1;
  }
}
