/* Reports a robot's events to `jigsaw agent run --socket`. For Linux; it needs only libc.
 *
 * A source is one named stream of events, which one thread at a time may use. It has no thread of
 * its own, which would go on vouching for a program that has hung. So call jigsaw_alive or
 * jigsaw_idle while there is nothing to report.
 *
 * No call is safe in a signal handler. A forked process must open a source of its own: there each
 * call but jigsaw_close gives -ECHILD, and a refused jigsaw_record is doubt.
 *
 * Calls return 0 or a negated errno. Times are epoch ms by the system clock, and text is UTF-8. */
#ifndef JIGSAW_ROBOT_H
#define JIGSAW_ROBOT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define JIGSAW_API __attribute__((visibility("default")))
#define JIGSAW_CHECK __attribute__((warn_unused_result))

typedef struct jigsaw_source jigsaw_source;

/* The first four are needed. For the others, zero gives the default. */
typedef struct {
  const char *name;     /* The same at every start: 1 to 64 letters, digits, '.', '_' and '-'. */
  const char *socket;   /* The agent's --socket. */
  const char *folder;   /* Keeps numbers and unanswered lines, and must outlast restarts. */
  const char *concerns; /* What it reports, with spaces: position, emit, collect, collect:KIND. */
  bool records_first;   /* The promise that every such action goes through jigsaw_act. */
  int tolerance_ms;     /* The mission's `clock` tolerance; 250. */
  size_t max_bytes;     /* The most that unanswered lines may take; 16 MiB. */
  /* Hears of each refused line, and of each action that overran. It must not call the source. By
   * default they go to standard error. */
  void (*on_trouble)(void *context, const char *message);
  void *context;
} jigsaw_options;

/* A further field of an event: its text, or its number if that is NULL. */
typedef struct {
  const char *name;
  const char *text;
  int64_t number;
} jigsaw_field;

/* Only the type is needed; what is zero is left out. */
typedef struct {
  const char *type; /* position, collect, emit, off, blind, or one of your own. */
  double lat, lon;  /* 0, 0 or NaN means no fix. */
  const char *kind, *site;
  int64_t amount;
  int64_t until_ms;
  int64_t t_ms; /* When it happened, if not now. Not for jigsaw_act. */
  const jigsaw_field *fields;
  size_t field_count;
  const double *agl, *amsl; /* Metres above the ground, and above the sea. NaN is left out too. */
  bool unless_breach;       /* For jigsaw_act: do not act if that is known to break a rule. */
} jigsaw_event;

/* The names of a rule that an action would break, and of the place. */
typedef struct {
  const char *rule, *place;
} jigsaw_breach;

/* Opens a source, whether or not the agent is running. -EBUSY: it is open already. */
JIGSAW_API JIGSAW_CHECK int jigsaw_open(jigsaw_source **source, const jigsaw_options *options);

/* Records the event, and calls `action` only if the agent confirms that in time; it then returns 0.
 * Otherwise it returns within twice the tolerance, and you may call it again:
 *   -ENOTCONN   the agent is not answering, and nothing was recorded
 *   -ECANCELED  it has refused the event, or has not answered in time. If it took it, that counts
 *   -EPERM      with `unless_breach`: it would break a rule, and nothing was recorded
 * `action` should only trigger the deed: if it returns after the tolerance has run out, that time
 * is recorded as doubt. So is a kill after that. The robot's log waits until it returns or throws,
 * so it must not leave by longjmp. */
JIGSAW_API JIGSAW_CHECK int jigsaw_act(jigsaw_source *source, const jigsaw_event *event,
                                       void (*action)(void *context), void *context);

/* After -EPERM, says what the action would have broken. The names last until the next jigsaw_act
 * or jigsaw_close. After any other result of jigsaw_act they are NULL. */
JIGSAW_API jigsaw_breach jigsaw_would_break(const jigsaw_source *source);

/* Keeps an event, and never waits for the agent. After 0 it is synced, and is sent until it is
 * answered. After an error, such as -ENOBUFS for max_bytes, the agent records doubt since the
 * source's last line; an event from before that must be given again. A source that records first
 * gives its actions to jigsaw_act. */
JIGSAW_API int jigsaw_record(jigsaw_source *source, const jigsaw_event *event);

/* False at a clean start. After a crash of a run that did not record first, it is true in each run
 * up to the one in which jigsaw_recover succeeds. */
JIGSAW_API bool jigsaw_crashed(const jigsaw_source *source);

/* Records what was not kept of the program's whole log, and ends the doubt of a crash. Each action
 * has the t_ms and fields that jigsaw_record got or would have got. The log must have all since the
 * last clean start, and this run's must have been recorded. Otherwise this records none of them and
 * returns -ENOENT.
 *
 * In a source's first run it ends the doubt about the time before that. The log must then have all
 * since the mission began, and you must give those earlier actions to jigsaw_record first. */
JIGSAW_API int jigsaw_recover(jigsaw_source *source, const jigsaw_event *own_log, size_t count);

/* Says that each of its actions in that span has now been recorded, which ends doubt. It speaks
 * only for this run, and leaves out any earlier time. For a crash, call jigsaw_recover. */
JIGSAW_API int jigsaw_recovered(jigsaw_source *source, int64_t from_ms, int64_t until_ms);

/* Says that all is reported; after a position of this run, also that it has not moved. */
JIGSAW_API void jigsaw_alive(jigsaw_source *source);

/* Sleeps, and says alive meanwhile. */
JIGSAW_API void jigsaw_idle(jigsaw_source *source, int ms);

/* Waits until the agent has answered everything, or returns -ETIMEDOUT. */
JIGSAW_API int jigsaw_flush(jigsaw_source *source, int timeout_ms);

/* Retires the source: the agent waits for it no more. -ETIMEDOUT: that was not answered. */
JIGSAW_API int jigsaw_end(jigsaw_source *source, int timeout_ms);

/* Says that every action has been recorded, and frees the source. What is unanswered waits for the
 * next run. A program that exits without this has crashed. */
JIGSAW_API int jigsaw_close(jigsaw_source *source);

#ifdef __cplusplus
}
#endif
#endif
