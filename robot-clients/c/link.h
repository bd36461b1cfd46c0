/* The connection to the agent: greets, sends the outbox in order, and takes the replies. */
#ifndef JIGSAW_LINK_H
#define JIGSAW_LINK_H

#include <sys/un.h>

#include "outbox.h"

/* Two readings of an unchanged lead differ by at most this. */
enum { JR_JITTER_MS = 3 };

typedef struct {
  int64_t number;
  bool kept, promises, greets;
} jr_sent;

typedef struct {
  /* Its owner sets these, and both sockets to -1. */
  struct sockaddr_un address;
  jr_outbox *outbox;
  jr_text source, concerns; /* As JSON fields, each after a comma. */
  bool records_first;
  void (*on_trouble)(void *context, const char *message);
  void *context;

  bool accepted;          /* Whether the latest reply said `recorded`. */
  bool promised;          /* Whether the agent has accepted `records_first` on this connection. */
  bool has_fix;           /* Only since a fix of this run can it say "not moved". */
  int64_t acting_ms;      /* The time of the earliest open action, which each new line names. */
  int64_t told_acting_ms; /* What the last line on this connection has named. */
  int socket;
  int left_socket; /* To the agent a hang-up ends the action, so it stays open until then. */
  int64_t dials_at_ms;
  int64_t waited_through; /* The last number that was taken before this connection. */
  int64_t queued_through; /* The last kept line that was queued on this connection. */
  jr_sent awaited[JR_WINDOW];
  size_t oldest, awaited_count;
  jr_text unwritten, unread;
  jr_text broken_rule, broken_place; /* Of a `would_break`, until its owner frees them. */
} jr_link;

bool jr_link_is_idle(const jr_link *link);
/* A sign of life vouches for all before it, so it is left out while lines wait. */
void jr_link_say(jr_link *link, const char *type);
/* The link must be idle. */
void jr_link_send_once(jr_link *link, int64_t number, const jr_text *text);
/* Only this call waits, and for no longer than it is told. */
void jr_link_exchange(jr_link *link, int wait_ms);
void jr_link_hang_up(jr_link *link);
/* Call it once `acting_ms` is 0 again. */
void jr_link_tell_actions_over(jr_link *link);

#endif
