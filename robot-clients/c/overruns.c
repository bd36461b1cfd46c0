#include "overruns.h"

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "clock.h"

enum { NEVER = 0, AT_ONCE = 1 };

typedef struct {
  int64_t overdue;  /* Whether the timer has run out. */
  int64_t since_ms; /* When the unfinished action began. */
  int64_t began_ms; /* The same as an uptime, of the boot whose name begins so. */
  char boot[8];
} note;

static int store(const jr_overruns *overruns, note content, size_t size) {
  ssize_t written = pwrite(overruns->file, &content, size, 0);
  return written == (ssize_t)size ? 0 : written < 0 ? -errno : -ENOSPC;
}

static int set_timer(const jr_overruns *overruns, int64_t due_ms) {
  struct itimerspec setting = {
      .it_value = {.tv_sec = (time_t)(due_ms / 1000), .tv_nsec = (long)(due_ms % 1000) * 1000000}};
  return timerfd_settime(overruns->timer, TFD_TIMER_ABSTIME, &setting, NULL) ? -errno : 0;
}

/* After a failure, the action's return still records its doubt. */
static void *note_each(void *context) {
  jr_overruns *overruns = context;
  for (uint64_t count; read(overruns->timer, &count, sizeof count) > 0 || errno == EINTR;) {
    if (overruns->stopped) break;
    if (!store(overruns, (note){.overdue = 1}, sizeof(int64_t))) fdatasync(overruns->file);
  }
  return NULL;
}

int jr_overruns_open(jr_overruns *overruns, int folder, const char *name, const char *boot,
                     int64_t *left_ms) {
  overruns->boot = boot;
  char path[NAME_MAX];
  snprintf(path, sizeof path, "%s.overrun", name);
  overruns->file = openat(folder, path, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  note left = {0};
  if (overruns->file < 0 || pread(overruns->file, &left, sizeof left, 0) < 0) return -errno;
  if (memcmp(left.boot, boot, sizeof left.boot) == 0) { /* The clock may have been set since. */
    left.since_ms = left.began_ms + jr_now().lead_ms;
    if (left.since_ms < 1) left.since_ms = 1;
  }
  *left_ms = left.overdue && left.since_ms > 0 ? left.since_ms : 0;
  return 0;
}

int jr_overruns_clear(jr_overruns *overruns) { return store(overruns, (note){0}, sizeof(note)); }

int jr_overruns_prepare(jr_overruns *overruns) {
  if (overruns->timer >= 0) return 0;
  overruns->timer = timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC);
  if (overruns->timer < 0) return -errno;
  /* The thread inherits the mask, so that signals still go to the program's own threads. */
  sigset_t all, mask;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &mask);
  int error = pthread_create(&overruns->witness, NULL, note_each, overruns);
  pthread_sigmask(SIG_SETMASK, &mask, NULL);
  if (error) {
    close(overruns->timer);
    overruns->timer = -1;
  }
  return -error;
}

int jr_overruns_begin(jr_overruns *overruns, int64_t began_ms, int tolerance_ms) {
  int result = 0;
  if (!overruns->unfinished) {
    note content = {.since_ms = began_ms + jr_now().lead_ms, .began_ms = began_ms};
    memcpy(content.boot, overruns->boot, sizeof content.boot);
    result = store(overruns, content, sizeof content);
    if (!result) result = set_timer(overruns, began_ms + tolerance_ms + 1);
  }
  overruns->unfinished += !result;
  return result;
}

/* A note that stays is only doubt in the next run. */
void jr_overruns_end(jr_overruns *overruns) {
  if (--overruns->unfinished) return;
  set_timer(overruns, NEVER);
  jr_overruns_clear(overruns);
}

void jr_overruns_close(jr_overruns *overruns, bool is_own) {
  if (overruns->timer >= 0 && is_own) {
    overruns->stopped = true;
    set_timer(overruns, AT_ONCE);
    pthread_join(overruns->witness, NULL);
  }
  if (overruns->timer >= 0) close(overruns->timer);
  if (overruns->file >= 0) close(overruns->file);
}
