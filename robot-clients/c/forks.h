/* Keeps a source to the process that opened it. A child shares its parent's lock, and would keep
 * the next run out if it outlived that. */
#ifndef JIGSAW_FORKS_H
#define JIGSAW_FORKS_H

#include <stdbool.h>

typedef struct jr_forks {
  struct jr_forks *next;
  int *descriptors[2];
  volatile char *lost; /* A file's byte, since a child may outlive its parent's run. */
  bool in_child;
} jr_forks;

/* Each fork closes the lock and the socket in the child. Returns 0 or a negated errno. */
int jr_forks_watch(jr_forks *forks, int folder, const char *name, int *lock, int *socket);
/* Also for one that is all zeros. */
void jr_forks_unwatch(jr_forks *forks);
/* In a child: an event has gone unrecorded. */
void jr_forks_tell_loss(jr_forks *forks);

#endif
