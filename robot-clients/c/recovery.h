/* What a program's own log must match: the latest kept actions, and a count of the others. */
#ifndef JIGSAW_RECOVERY_H
#define JIGSAW_RECOVERY_H

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { JR_MOST_KEYS = 256 };

typedef struct {
  int64_t t_ms;
  uint64_t digest; /* Of all its fields, in any order. */
} jr_key;

typedef struct {
  int64_t since_ms, after_ms;
  int64_t older;    /* So many actions lie between those times. The keys have each one since. */
  bool owed;        /* A crash has had no `recovered`. */
  int64_t blind_ms; /* The end of the program's own latest blind. */
  int count;
  jr_key keys[JR_MOST_KEYS + 1];
} jr_recovery;

static inline jr_key jr_recovery_key(int64_t t_ms, const char *text) {
  static const char number[] = "\"source_seq\":";
  uint64_t digest = 0;
  for (const char *end = text + strlen(text) - 1; text <= end; text++) {
    bool counts = strncmp(text, number, strlen(number)) != 0;
    uint32_t fnv = 2166136261U;
    for (; text < end && *text != ','; text++) fnv = (fnv ^ (unsigned char)*text) * 16777619U;
    /* In a plain sum, changes to two fields could cancel. */
    if (counts) digest += (uint64_t)fnv * fnv;
  }
  return (jr_key){t_ms, digest};
}

static inline void jr_recovery_count_through(jr_recovery *recovery, int64_t t_ms) {
  if (t_ms <= recovery->after_ms) return;
  recovery->after_ms = t_ms;
  int kept = 0;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].t_ms > t_ms) recovery->keys[kept++] = recovery->keys[i];
  }
  recovery->older += recovery->count - kept;
  recovery->count = kept;
}

static inline void jr_recovery_begin_after(jr_recovery *recovery, int64_t t_ms) {
  jr_recovery_count_through(recovery, t_ms);
  recovery->since_ms = recovery->after_ms;
  recovery->older = 0;
}

static inline void jr_recovery_remember(jr_recovery *recovery, jr_key key) {
  if (key.t_ms > recovery->after_ms) {
    recovery->keys[recovery->count++] = key;
  } else if (key.t_ms > recovery->since_ms) {
    recovery->older++;
  }
  if (recovery->count <= JR_MOST_KEYS) return;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].t_ms < key.t_ms) key = recovery->keys[i];
  }
  jr_recovery_count_through(recovery, key.t_ms);
}

/* Whether it had that key. Each stands for one action. */
static inline bool jr_recovery_take(jr_recovery *recovery, jr_key key) {
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].t_ms == key.t_ms && recovery->keys[i].digest == key.digest) {
      recovery->keys[i] = recovery->keys[--recovery->count];
      return true;
    }
  }
  return false;
}

#endif
