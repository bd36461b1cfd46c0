/* Where a recovery would begin, and which actions after that it must not record again. */
#ifndef JIGSAW_RECOVERY_H
#define JIGSAW_RECOVERY_H

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { JR_MOST_KEYS = 256, JR_SORT_BITS = 16 };

typedef struct {
  int64_t after_ms;
  int count;
  int64_t keys[JR_MOST_KEYS + 1];
} jr_recovery;

/* An action's time, type and kind. A program's own log may lack its other fields. */
static inline int64_t jr_recovery_key(int64_t t_ms, const char *text) {
  static const char name[] = ",\"kind\":\"";
  const char *kind = strstr(text, name);
  size_t size = kind ? strlen(name) + strcspn(kind + strlen(name), "\"") : 0;
  uint16_t sort = 0;
  for (; *text && *text != ','; text++) sort = (uint16_t)(sort * 31 + (unsigned char)*text);
  for (size_t i = 0; i < size; i++) sort = (uint16_t)(sort * 31 + (unsigned char)kind[i]);
  return t_ms << JR_SORT_BITS | sort;
}

static inline void jr_recovery_begin_after(jr_recovery *recovery, int64_t t_ms) {
  if (t_ms <= recovery->after_ms) return;
  recovery->after_ms = t_ms;
  int kept = 0;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i] >> JR_SORT_BITS > t_ms) recovery->keys[kept++] = recovery->keys[i];
  }
  recovery->count = kept;
}

static inline void jr_recovery_remember(jr_recovery *recovery, int64_t key) {
  if (key >> JR_SORT_BITS > recovery->after_ms) recovery->keys[recovery->count++] = key;
  if (recovery->count <= JR_MOST_KEYS) return;
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i] < key) key = recovery->keys[i];
  }
  jr_recovery_begin_after(recovery, key >> JR_SORT_BITS);
}

/* Whether it had that key. Each stands for one action. */
static inline bool jr_recovery_take(jr_recovery *recovery, int64_t key) {
  for (int i = 0; i < recovery->count; i++) {
    if (recovery->keys[i] == key) {
      recovery->keys[i] = recovery->keys[--recovery->count];
      return true;
    }
  }
  return false;
}

#endif
