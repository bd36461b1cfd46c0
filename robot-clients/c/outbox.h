/* A source's numbers and unanswered lines, in the file that robot-clients/README.md describes.
 * Calls return 0 or a negated errno. */
#ifndef JIGSAW_OUTBOX_H
#define JIGSAW_OUTBOX_H

#include "clock.h"
#include "recovery.h"
#include "text.h"

/* The agent knows a source's last 1,024 lines exactly. After a power cut the lines that are sent
 * again are those in flight and those whose answers were not synced, so both stay well below that.
 */
enum { JR_WINDOW = 256, JR_BOOT_BYTES = 37, JR_PATH_BYTES = 80 };

typedef struct jr_line {
  struct jr_line *next;
  int64_t number;
  jr_time time;
  bool of_this_boot;
  size_t size;
  char text[];
} jr_line;

typedef struct {
  jr_line *first, *newest;
  int64_t last;      /* The last number that was taken. */
  int64_t answered;  /* The agent knows of every number up to this one. */
  int64_t lost;      /* The last number that stands for something unrecorded. */
  bool exposed;      /* Whether a crash now could hide an action. */
  int64_t latest_ms; /* Of the latest action or blind. */
  jr_recovery recovery;
  bool is_new; /* It cannot know how a last run ended, and the agent has not heard that. */
  bool last_is_unstored;
  size_t max_bytes, kept_bytes, file_bytes, unsynced_answers;
  int folder, lock, file;
  char boot[JR_BOOT_BYTES], path[JR_PATH_BYTES], draft[JR_PATH_BYTES];
} jr_outbox;

/* Locks and reads it. It must be rewritten before use, and closed also after a failure. */
int jr_outbox_open(jr_outbox *box, const char *folder, const char *name, size_t max_bytes);
void jr_outbox_begin_run(jr_outbox *box, int64_t now_ms);
int jr_outbox_rewrite(jr_outbox *box);
/* The line has the next number, and is synced on return. `dated`: the program gave its time. */
int jr_outbox_keep(jr_outbox *box, jr_time time, bool of_this_boot, bool dated,
                   const jr_text *text);
void jr_outbox_note_heard(jr_outbox *box);
/* Leaves a number out, for which the agent records doubt since the source's last word. */
void jr_outbox_skip(jr_outbox *box);
/* A crash skips the number after the stored one, which shows only if the agent lacks it. */
bool jr_outbox_may_tell_last(jr_outbox *box);
void jr_outbox_forget_through(jr_outbox *box, int64_t number);
int jr_outbox_save(jr_outbox *box);
void jr_outbox_close(jr_outbox *box);

#endif
