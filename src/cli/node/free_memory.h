// How a server returns the memory that it has freed. A burst leaves much of that in the page pool and in
// glibc's arenas, which return it only when asked: journal/a-relays-memory.md.
#pragma once

namespace tidemark::cli {

// Call it before any thread starts.
void set_up_heap();

// Call it twice a second. It returns what has long been free if that is `due`. While memory is `tight` it
// returns all that is free, and large buffers bypass the arenas, which costs page faults.
void return_free_memory(bool due, bool tight);

}  // namespace tidemark::cli
