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
enum { JR_WINDOW = 256, JR_BOOT_BYTES = 37, JR_PATH_BYTES = 80, JR_ID_BYTES = 40 };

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
  char numbers_id[JR_ID_BYTES]; /* The file's birth time and a random part. */
  bool born_in_this_boot;
  int64_t birth_lead_ms; /* If so, the clock's lead at that time. */
  bool acting;           /* Whether an action of this run may have begun and not ended. */
  bool interrupted;      /* The same of an earlier run, until the agent has heard that. */
  bool is_new;           /* This run has made the file, and has not vouched for the time before. */
  size_t before_birth;   /* How many of its actions and blinds are from before that. */
  bool last_is_unstored;
  size_t max_bytes, kept_bytes, file_bytes, recovery_bytes, unsynced_answers;
  int folder, lock, file;
  char boot[JR_BOOT_BYTES], path[JR_PATH_BYTES], draft[JR_PATH_BYTES];
} jr_outbox;

/* Locks and reads it. It must be rewritten before use, and closed also after a failure. */
int jr_outbox_open(jr_outbox *box, const char *folder, const char *name, size_t max_bytes);
int jr_outbox_begin_run(jr_outbox *box, jr_time now);
int jr_outbox_rewrite(jr_outbox *box);
/* The line has the next number, and is synced on return. `dated`: the program gave its time. */
int jr_outbox_keep(jr_outbox *box, jr_time time, bool of_this_boot, bool dated,
                   const jr_text *text);
void jr_outbox_note_interruption_heard(jr_outbox *box);
void jr_outbox_note_actions_over(jr_outbox *box);
void jr_outbox_note_recovered(jr_outbox *box);
/* The time of the action that was open when the line was kept, or 0. */
int64_t jr_line_acting_ms(const jr_line *line);
/* Leaves a number out, for which the agent records doubt since the source's last word. */
void jr_outbox_skip(jr_outbox *box);
/* A crash skips the number after the stored one, which shows only if the agent lacks it. */
bool jr_outbox_may_tell_last(jr_outbox *box);
void jr_outbox_forget_through(jr_outbox *box, int64_t number);
int jr_outbox_save(jr_outbox *box);
void jr_outbox_close(jr_outbox *box);

#endif
