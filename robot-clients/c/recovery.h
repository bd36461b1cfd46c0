/* Where a recovery would begin, and which actions after that it must not record again. */
#ifndef JIGSAW_RECOVERY_H
#define JIGSAW_RECOVERY_H

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { JR_MOST_KEYS = 256, JR_SORT_BITS = 16 };

typedef struct {
  int64_t sort;    /* An action's time, type and kind. */
  uint64_t digest; /* Of all its fields, in any order. */
} jr_key;

typedef struct {
  int64_t after_ms;
  int count;
  jr_key keys[JR_MOST_KEYS + 1];
} jr_recovery;

static inline int64_t jr_key_ms(jr_key key) { return key.sort >> JR_SORT_BITS; }

static inline uint64_t jr_recovery_digest(const char *text) {
  static const char number[] = "\"source_seq\":";
  uint64_t digest = 0;
  for (const char *end = text + strlen(text) - 1; text <= end; text++) {
    bool counts = strncmp(text, number, strlen(number)) != 0;
    uint32_t fnv = 2166136261U;
    for (; text < end && *text != ','; text++) fnv = (fnv ^ (unsigned char)*text) * 16777619U;
    /* In a plain sum, changes to two fields could cancel. */
    if (counts) digest += (uint64_t)fnv * fnv;
  }
  return digest;
}

static inline jr_key jr_recovery_key(int64_t t_ms, const char *text) {
  uint64_t digest = jr_recovery_digest(text);
  static const char name[] = ",\"kind\":\"";
  const char *kind = strstr(text, name);
  size_t size = kind ? strlen(name) + strcspn(kind + strlen(name), "\"") : 0;
  uint16_t sort = 0;
  for (; *text && *text != ','; text++) sort = (uint16_t)(sort * 31 + (unsigned char)*text);
  for (size_t i = 0; i < size; i++) sort = (uint16_t)(sort * 31 + (unsigned char)kind[i]);
  return (jr_key){t_ms << JR_SORT_BITS | sort, digest};
}

static inline void jr_recovery_begin_after(jr_recovery *recovery, int64_t t_ms) {
  if (t_ms <= recovery->after_ms) return;
  recovery->after_ms = t_ms;
  int kept = 0;
  for (int i = 0; i < recovery->count; i++) {
    if (jr_key_ms(recovery->keys[i]) > t_ms) recovery->keys[kept++] = recovery->keys[i];
  }
  recovery->count = kept;
}

static inline void jr_recovery_remember(jr_recovery *recovery, jr_key key) {
  if (jr_key_ms(key) > recovery->after_ms) recovery->keys[recovery->count++] = key;
  if (recovery->count <= JR_MOST_KEYS) return;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].sort < key.sort) key = recovery->keys[i];
  }
  jr_recovery_begin_after(recovery, jr_key_ms(key));
}

/* Whether it had that key. Each stands for one action. */
static inline bool jr_recovery_take(jr_recovery *recovery, jr_key key) {
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].sort == key.sort && recovery->keys[i].digest == key.digest) {
      recovery->keys[i] = recovery->keys[--recovery->count];
      return true;
    }
  }
  return false;
}

static inline bool jr_recovery_has_sort(const jr_recovery *recovery, jr_key key) {
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i].sort == key.sort) return true;
  }
  return false;
}

static inline bool jr_recovery_has_any(const jr_recovery *recovery, int64_t after_ms,
                                       int64_t until_ms) {
  for (int i = 0; i < recovery->count; i++) {
    int64_t t_ms = jr_key_ms(recovery->keys[i]);
    if (after_ms < t_ms && t_ms <= until_ms) return true;
  }
  return false;
}

#endif
