/* Keeps a source to the process that opened it. A child shares its parent's lock, and would keep
 * the next run out if it outlived that. */
#ifndef JIGSAW_FORKS_H
#define JIGSAW_FORKS_H

#include <stdbool.h>
#include <stdint.h>

typedef struct {
  char any, padding[7];
  int64_t first_ms; /* The earliest time that a lost event gave, or 0. */
} jr_loss;

typedef struct jr_forks {
  struct jr_forks *next;
  int *descriptors[3];
  volatile jr_loss *lost; /* In a file, since a child may outlive its parent's run. */
  bool in_child;
} jr_forks;

/* Each fork closes the lock and both sockets in the child. Returns 0 or a negated errno. */
int jr_forks_watch(jr_forks *forks, int folder, const char *name, int *lock, int *socket,
                   int *left_socket);
/* Also for one that is all zeros. */
void jr_forks_unwatch(jr_forks *forks);
/* In a child: an event has gone unrecorded. */
void jr_forks_tell_loss(jr_forks *forks, int64_t t_ms);

#endif
