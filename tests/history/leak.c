// A leak to plant in a node with LD_PRELOAD: LEAK_BYTES of small blocks for each line that LEAK_FILE gains.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>

enum { kBlockBytes = 64, kHeaderBytes = 8 };

static void* volatile leaked;

static void* leak(void* unused) {
  const long each = atol(getenv("LEAK_BYTES"));
  int file = -1;
  while ((file = open(getenv("LEAK_FILE"), O_RDONLY)) < 0) usleep(100000);
  for (;; usleep(100000)) {
    for (char letter = 0; read(file, &letter, 1) == 1;) {
      for (long left = letter == '\n' ? each : 0; left > 0; left -= kBlockBytes) leaked = malloc(kBlockBytes - kHeaderBytes);
    }
  }
  return unused;
}

__attribute__((constructor)) static void start(void) {
  // The node takes its signals on a thread of its own choice.
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_t thread;
  pthread_create(&thread, NULL, leak, NULL);
  pthread_sigmask(SIG_SETMASK, &before, NULL);
}
