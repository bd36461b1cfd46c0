/* Where a recovery would begin, and which actions after that it must not record again. */
#ifndef JIGSAW_RECOVERY_H
#define JIGSAW_RECOVERY_H

#include <stdbool.h>
#include <stdint.h>

enum { JR_MOST_TIMES = 256 };

typedef struct {
  int64_t after_ms;
  int count;
  int64_t times_ms[JR_MOST_TIMES + 1];
} jr_recovery;

static inline void jr_recovery_begin_after(jr_recovery *recovery, int64_t t_ms) {
  if (t_ms <= recovery->after_ms) return;
  recovery->after_ms = t_ms;
  int kept = 0;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->times_ms[i] > t_ms) recovery->times_ms[kept++] = recovery->times_ms[i];
  }
  recovery->count = kept;
}

static inline void jr_recovery_remember(jr_recovery *recovery, int64_t t_ms) {
  if (t_ms > recovery->after_ms) recovery->times_ms[recovery->count++] = t_ms;
  if (recovery->count <= JR_MOST_TIMES) return;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->times_ms[i] < t_ms) t_ms = recovery->times_ms[i];
  }
  jr_recovery_begin_after(recovery, t_ms);
}

/* Whether it had that time. Each stands for one action. */
static inline bool jr_recovery_take(jr_recovery *recovery, int64_t t_ms) {
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->times_ms[i] == t_ms) {
      recovery->times_ms[i] = recovery->times_ms[--recovery->count];
      return true;
    }
  }
  return false;
}

#endif
