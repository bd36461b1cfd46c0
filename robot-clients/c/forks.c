#include "forks.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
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
    for (int i = 0; i < 3; i++) {
      if (*forks->descriptors[i] >= 0) close(*forks->descriptors[i]);
      *forks->descriptors[i] = -1;
    }
  }
  unlock_list();
}

static void *map_flag(int file) {
  while (lseek(file, 0, SEEK_END) < (off_t)sizeof(jr_loss)) {
    if (write(file, "", 1) != 1) return MAP_FAILED;
  }
  void *flag = mmap(NULL, sizeof(jr_loss), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (flag != MAP_FAILED || (errno != ENODEV && errno != EINVAL)) return flag;
  /* This file system shares no pages, so only this run can hear. */
  return mmap(NULL, sizeof(jr_loss), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
}

int jr_forks_watch(jr_forks *forks, int folder, const char *name, int *lock, int *socket,
                   int *left_socket) {
  char path[NAME_MAX];
  snprintf(path, sizeof path, "%s.lost", name);
  int file = openat(folder, path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0) return -errno;
  void *lost = map_flag(file);
  int error = errno;
  close(file);
  if (lost == MAP_FAILED) return -error;
  lock_list();
  *forks = (jr_forks){.next = watched, .descriptors = {lock, socket, left_socket}, .lost = lost};
  watched = forks;
  error = has_handlers ? 0 : pthread_atfork(lock_list, unlock_list, release_in_child);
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
  munmap((void *)forks->lost, sizeof(jr_loss));
}

void jr_forks_tell_loss(jr_forks *forks, int64_t t_ms) {
  int64_t first_ms = forks->lost->first_ms;
  if (t_ms > 0 && (!first_ms || t_ms < first_ms)) forks->lost->first_ms = t_ms;
  forks->lost->any = 1;
  msync((void *)forks->lost, sizeof(jr_loss), MS_SYNC);
}
