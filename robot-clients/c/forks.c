#include "forks.h"

#include <errno.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static jr_forks *watched;
static bool has_handlers;

static void lock_list(void) { pthread_mutex_lock(&mutex); }

static void unlock_list(void) { pthread_mutex_unlock(&mutex); }

static void release_in_child(void) {
  for (jr_forks *forks = watched; forks; forks = forks->next) {
    forks->in_child = true;
    for (int i = 0; i < 2; i++) {
      if (*forks->descriptors[i] >= 0) close(*forks->descriptors[i]);
      *forks->descriptors[i] = -1;
    }
  }
  unlock_list();
}

int jr_forks_watch(jr_forks *forks, int *lock, int *socket) {
  void *lost = mmap(NULL, sizeof(bool), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (lost == MAP_FAILED) return -errno;
  lock_list();
  *forks = (jr_forks){.next = watched, .descriptors = {lock, socket}, .lost = lost};
  watched = forks;
  int error = has_handlers ? 0 : pthread_atfork(lock_list, unlock_list, release_in_child);
  has_handlers = !error;
  unlock_list();
  return -error;
}

void jr_forks_unwatch(jr_forks *forks) {
  if (!forks->lost) return;
  lock_list();
  jr_forks **link = &watched;
  while (*link != forks) link = &(*link)->next;
  *link = forks->next;
  unlock_list();
  munmap((void *)forks->lost, sizeof(bool));
}

void jr_forks_tell_loss(jr_forks *forks) { *forks->lost = true; }

bool jr_forks_take_loss(jr_forks *forks) {
  if (!*forks->lost) return false;
  *forks->lost = false;
  return true;
}
