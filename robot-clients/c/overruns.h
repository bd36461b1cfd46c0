/* Notes on disk that an action has overrun, in case its program is killed before it returns. Calls
 * return 0 or a negated errno. */
#ifndef JIGSAW_OVERRUNS_H
#define JIGSAW_OVERRUNS_H

#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>

typedef struct {
  int file, timer; /* -1 until they are open. The timer has a thread. */
  const char *boot;
  pthread_t witness;
  atomic_bool stopped;
  int unfinished; /* An action may begin another, which cannot overrun unless it does too. */
} jr_overruns;

/* Gives the time at which an action began that an earlier run left overdue, or 0. */
int jr_overruns_open(jr_overruns *overruns, int folder, const char *name, const char *boot,
                     int64_t *left_ms);
int jr_overruns_clear(jr_overruns *overruns);
/* Starts the thread, before an action's time runs. */
int jr_overruns_prepare(jr_overruns *overruns);
/* The action began at that uptime. */
int jr_overruns_begin(jr_overruns *overruns, int64_t began_ms, int tolerance_ms);
void jr_overruns_end(jr_overruns *overruns);
/* A fork shares the timer, and leaves it. */
void jr_overruns_close(jr_overruns *overruns, bool is_own);

#endif
