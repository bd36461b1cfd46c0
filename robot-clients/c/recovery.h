/* What a program's own log must match: the latest kept actions, and a count of the others. */
#ifndef JIGSAW_RECOVERY_H
#define JIGSAW_RECOVERY_H

#include <ctype.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

/* The second bound keeps a program that never recovers from filling its memory. */
enum { JR_MOST_KEYS = 256, JR_MOST_KEYS_WHILE_OWED = 1 << 16, JR_MOST_AHEAD_MS = 100 };

typedef struct {
  int64_t t_ms;
  uint64_t digest; /* Of all its fields, in any order. */
} jr_key;

typedef struct {
  int64_t since_ms, after_ms;
  int64_t older;       /* So many actions lie between those times. The keys have each one since. */
  bool owed;           /* A crash awaits its jigsaw_recover. */
  int64_t blind_ms;    /* The end of the program's own latest blind. */
  int64_t acted_ms;    /* No kept action is later. */
  uint64_t blind_ends; /* Their sum, which tells whether a log has just the same. */
  int count, room;
  jr_key *keys; /* Its owner frees them. */
} jr_recovery;

/* The two clients end a fraction differently, so its last zeros are left out. */
static inline const char *jr_recovery_field_end(const char *field, const char *end) {
  const char *point = end, *whole;
  while (point > field && isdigit((unsigned char)point[-1])) point--;
  if (point == field || *--point != '.') return end;
  for (whole = point; whole > field && isdigit((unsigned char)whole[-1]);) whole--;
  if (whole == point) return end;
  if (whole > field && whole[-1] == '-') whole--;
  if (whole == field || whole[-1] != ':') return end;
  while (end[-1] == '0') end--;
  return end - 1 == point ? point : end;
}

static inline jr_key jr_recovery_key(int64_t t_ms, const char *text) {
  static const char number[] = "\"source_seq\":";
  uint64_t digest = 0;
  for (const char *end = text + strlen(text) - 1; text <= end; text++) {
    bool counts = strncmp(text, number, strlen(number)) != 0;
    uint32_t fnv = 2166136261U;
    const char *field = text;
    while (text < end && *text != ',') text++;
    for (const char *last = jr_recovery_field_end(field, text); field < last; field++) {
      fnv = (fnv ^ (unsigned char)*field) * 16777619U;
    }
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
  if (t_ms > recovery->acted_ms) recovery->acted_ms = t_ms;
}

/* If the clock has gone back, new actions may lie among old ones, and are only counted. */
static inline void jr_recovery_start_clean(jr_recovery *recovery, int64_t now_ms) {
  recovery->after_ms = recovery->acted_ms > now_ms ? recovery->acted_ms : now_ms;
  recovery->since_ms = recovery->after_ms > now_ms + JR_MOST_AHEAD_MS ? now_ms : recovery->after_ms;
  recovery->older = recovery->count = 0;
  recovery->blind_ends = 0;
}

static inline void jr_recovery_remember_blind(jr_recovery *recovery, int64_t until_ms) {
  if (until_ms > recovery->blind_ms) recovery->blind_ms = until_ms;
  if (until_ms > recovery->since_ms) recovery->blind_ends += (uint64_t)until_ms;
}

static inline int jr_recovery_by_time(const void *left, const void *right) {
  int64_t one_ms = ((const jr_key *)left)->t_ms, other_ms = ((const jr_key *)right)->t_ms;
  return (one_ms > other_ms) - (one_ms < other_ms);
}

static inline bool jr_recovery_make_room(jr_recovery *recovery) {
  if (recovery->count < recovery->room) return true;
  int room = 2 * recovery->room + JR_MOST_KEYS + 1;
  jr_key *keys = realloc(recovery->keys, (size_t)room * sizeof *keys);
  if (!keys) return false;
  recovery->keys = keys;
  recovery->room = room;
  return true;
}

static inline void jr_recovery_remember(jr_recovery *recovery, jr_key key) {
  if (key.t_ms > recovery->acted_ms) recovery->acted_ms = key.t_ms;
  /* With no memory for its key, the action is only counted. */
  if (!jr_recovery_make_room(recovery)) jr_recovery_count_through(recovery, key.t_ms);
  if (key.t_ms > recovery->after_ms) {
    recovery->keys[recovery->count++] = key;
  } else if (key.t_ms > recovery->since_ms) {
    recovery->older++;
  }
  int most = recovery->owed ? JR_MOST_KEYS_WHILE_OWED : JR_MOST_KEYS;
  if (recovery->count <= most) return;
  /* Of many, half go at once, or each new action would have to sort them all. */
  int staying = recovery->owed ? most / 2 : most;
  qsort(recovery->keys, (size_t)recovery->count, sizeof key, jr_recovery_by_time);
  jr_recovery_count_through(recovery, recovery->keys[recovery->count - staying - 1].t_ms);
}

/* The copy has keys of its own. Returns false if there is no memory for them. */
static inline bool jr_recovery_copy(jr_recovery *copy, const jr_recovery *recovery) {
  *copy = *recovery;
  copy->room = copy->count + 1;
  copy->keys = calloc((size_t)copy->room, sizeof(jr_key));
  for (int i = 0; copy->keys && i < copy->count; i++) copy->keys[i] = recovery->keys[i];
  return copy->keys != NULL;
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
