/* The calls of jigsaw_robot.h. */
#include <errno.h>
#include <inttypes.h>
#include <math.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

#include "forks.h"
#include "link.h"

/* The agent takes lines of 64 KiB. The client's own fields need the rest. */
enum { MAX_FIELD_BYTES = 64800, MAX_TYPE_BYTES = 64, ALIVE_MS = 250 };

/* The agent widens a span a little, which must not reach a blind before it. */
enum { CLEARANCE_MS = 300 };

struct jigsaw_source {
  jr_outbox outbox;
  jr_link link;
  int tolerance_ms;
  bool crashed;
  bool would_break; /* Whether the last action was refused for that. */
  bool closed;      /* From within an action's function, so it is freed only after that. */
  int open_actions;
  int64_t opened_at_ms; /* As an uptime. */
  jr_forks forks;
};

static jr_time loaded;

__attribute__((constructor)) static void read_clock_at_load(void) { loaded = jr_now(); }

static void print_trouble(void *context, const char *message) {
  (void)context;
  fprintf(stderr, "jigsaw: %s\n", message);
}

static bool are_valid(const jigsaw_options *options) {
  static const char allowed[] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  if (!options->name || !options->socket || !options->folder || !options->concerns) return false;
  size_t name = strlen(options->name), path = strlen(options->socket);
  return name > 0 && name <= 64 && strspn(options->name, allowed) == name && path > 0 &&
         path < sizeof((struct sockaddr_un){0}.sun_path) && options->tolerance_ms >= 0 &&
         options->concerns[strspn(options->concerns, " ")] != '\0';
}

static int describe(jr_link *link, const jigsaw_options *options) {
  link->address.sun_family = AF_UNIX;
  memcpy(link->address.sun_path, options->socket, strlen(options->socket));
  link->records_first = options->records_first;
  link->on_trouble = options->on_trouble ? options->on_trouble : print_trouble;
  link->context = options->context;
  jr_text_format(&link->source, ",\"source\":\"%s\"", options->name);
  const char *before = ",\"concerns\":[";
  for (const char *word = options->concerns; *(word += strspn(word, " ")); before = ",") {
    size_t size = strcspn(word, " ");
    jr_text_add(&link->concerns, before, strlen(before));
    jr_text_quote(&link->concerns, word, size);
    word += size;
  }
  jr_text_add(&link->concerns, "]", 1);
  return link->source.failed || link->concerns.failed ? -ENOMEM : 0;
}

static void forget_breach(jr_link *link) {
  jr_text_free(&link->broken_rule);
  jr_text_free(&link->broken_place);
}

static void release(jigsaw_source *source) {
  forget_breach(&source->link);
  jr_forks_unwatch(&source->forks);
  jr_link_hang_up(&source->link);
  jr_text_free(&source->link.source);
  jr_text_free(&source->link.concerns);
  jr_outbox_close(&source->outbox);
  free(source);
}

static int keep(jigsaw_source *source, const char *type, int64_t t_ms, const jr_text *fields);

static int keep_blind(jigsaw_source *source, int64_t from_ms, int64_t until_ms) {
  jr_text fields = {0};
  jr_text_format(&fields, ",\"until\":%" PRId64, until_ms);
  jr_text_add(&fields, source->link.concerns.bytes, source->link.concerns.size);
  int result = keep(source, "blind", from_ms, &fields);
  jr_text_free(&fields);
  return result;
}

static void skip_for_forks(jigsaw_source *source) {
  if (!source->forks.lost->any) return;
  jr_outbox_skip(&source->outbox);
  int64_t first_ms = source->forks.lost->first_ms, now_ms = jr_now().ms;
  /* After a failure the flag stays, so the next call tries again. */
  if (!first_ms || !keep_blind(source, first_ms < now_ms ? first_ms : now_ms, now_ms)) {
    *source->forks.lost = (jr_loss){0};
  }
}

int jigsaw_open(jigsaw_source **opened, const jigsaw_options *options) {
  *opened = NULL;
  if (!are_valid(options)) return -EINVAL;
  jigsaw_source *source = calloc(1, sizeof *source);
  if (!source) return -ENOMEM;
  jr_outbox *box = &source->outbox;
  source->link.outbox = box;
  source->link.socket = source->link.left_socket = -1;
  source->tolerance_ms = options->tolerance_ms ? options->tolerance_ms : 250;
  size_t max_bytes = options->max_bytes ? options->max_bytes : 16 << 20;
  int result = jr_outbox_open(box, options->folder, options->name, max_bytes);
  if (!result) result = jr_outbox_begin_run(box, jr_now());
  source->crashed = box->recovery.owed;
  box->exposed = !options->records_first;
  source->opened_at_ms = jr_uptime_ms();
  if (!result) {
    result = jr_forks_watch(&source->forks, box->folder, options->name, &box->lock,
                            &source->link.socket, &source->link.left_socket);
  }
  if (!result) result = describe(&source->link, options);
  if (!result) result = jr_outbox_rewrite(box);
  if (result) {
    release(source);
    return result;
  }
  skip_for_forks(source);
  jr_link_exchange(&source->link, 0);
  *opened = source;
  return 0;
}

/* Every call begins with this. What a forked process had to refuse becomes doubt. */
static bool is_own(jigsaw_source *source) {
  if (source->forks.in_child) return false;
  skip_for_forks(source);
  return true;
}

int jigsaw_close(jigsaw_source *source) {
  if (!source) return 0;
  int result = 0;
  if (is_own(source)) {
    source->outbox.exposed = false;
    result = jr_outbox_save(&source->outbox);
  }
  source->closed = true;
  if (!source->open_actions) release(source); /* Or the last of them does it, as it ends. */
  return result;
}

bool jigsaw_crashed(const jigsaw_source *source) { return source->crashed; }

static int write_fields(jr_text *fields, const jigsaw_event *event) {
  if (!jr_text_event(fields, event) || strlen(event->type) > MAX_TYPE_BYTES) return -EINVAL;
  return fields->size > MAX_FIELD_BYTES ? -EMSGSIZE : 0;
}

static int write_line(jr_text *line, const jigsaw_source *source, const char *type, int64_t number,
                      int64_t t_ms, const jr_text *fields) {
  jr_text_format(line, "{\"type\":");
  jr_text_quote(line, type, strlen(type));
  jr_text_add(line, source->link.source.bytes, source->link.source.size);
  jr_text_format(line, ",\"source_seq\":%" PRId64 ",\"t\":%" PRId64, number, t_ms);
  jr_text_add(line, fields->bytes, fields->size);
  int64_t acting_ms = source->link.acting_ms;
  if (acting_ms) jr_text_format(line, ",\"acting\":%" PRId64, acting_ms);
  jr_text_add(line, "}", 1);
  return line->failed || fields->failed ? -ENOMEM : 0;
}

static bool is_fix(const jigsaw_event *event) {
  return strcmp(event->type, "blind") != 0 && (event->lat != 0 || event->lon != 0) &&
         !isnan(event->lat) && !isnan(event->lon);
}

static bool is_of_this_run(const jigsaw_source *source, jr_time time) {
  return time.ms - time.lead_ms >= source->opened_at_ms - JR_JITTER_MS;
}

static bool is_action(const char *type) {
  return strcmp(type, "position") != 0 && strcmp(type, "off") != 0 && strcmp(type, "blind") != 0 &&
         strcmp(type, "recovered") != 0;
}

static int keep(jigsaw_source *source, const char *type, int64_t t_ms, const jr_text *fields) {
  jr_time time = jr_now();
  if (t_ms < 0 || t_ms > time.ms + JR_MOST_AHEAD_MS) return -EINVAL;
  if (t_ms) time.ms = t_ms;
  jr_text line = {0};
  int result = write_line(&line, source, type, source->outbox.last + 1, time.ms, fields);
  bool unchanged = time.ms >= loaded.ms && llabs(time.lead_ms - loaded.lead_ms) <= JR_JITTER_MS;
  /* How the clock stood at any other time is not known, as if on another boot. */
  bool known = is_of_this_run(source, time) || unchanged;
  if (!result) result = jr_outbox_keep(&source->outbox, time, known, t_ms != 0, &line);
  jr_text_free(&line);
  return result;
}

int jigsaw_record(jigsaw_source *source, const jigsaw_event *event) {
  if (!is_own(source)) {
    jr_forks_tell_loss(&source->forks, event->t_ms);
    return -ECHILD;
  }
  jr_text fields = {0};
  int result = write_fields(&fields, event);
  if (!result && source->link.records_first && is_action(event->type)) result = -EINVAL;
  if (!result && strcmp(event->type, "blind") == 0) {
    jr_text_add(&fields, source->link.concerns.bytes, source->link.concerns.size);
  }
  if (!result) result = keep(source, event->type, event->t_ms, &fields);
  if (result) jr_outbox_skip(&source->outbox);
  jr_time time = jr_now();
  if (event->t_ms) time.ms = event->t_ms;
  source->link.has_fix |= !result && is_of_this_run(source, time) && is_fix(event);
  jr_text_free(&fields);
  jr_link_exchange(&source->link, 0);
  return result;
}

static int keep_recovered(jigsaw_source *source, int64_t from_ms, int64_t until_ms) {
  int64_t blind_ms = source->outbox.recovery.blind_ms;
  if (blind_ms && from_ms >= blind_ms && from_ms < blind_ms + CLEARANCE_MS) {
    from_ms = blind_ms + CLEARANCE_MS;
  }
  if (from_ms > until_ms) return 0; /* Its own blind still lasts. */
  jr_text fields = {0};
  jr_text_format(&fields, ",\"from\":%" PRId64 ",\"until\":%" PRId64, from_ms, until_ms);
  jr_text_add(&fields, source->link.concerns.bytes, source->link.concerns.size);
  /* The agent knows this line by `from`, so a greeting that borrows its time needs that. */
  int result = keep(source, "recovered", from_ms, &fields);
  jr_text_free(&fields);
  jr_link_exchange(&source->link, 0);
  return result;
}

static void tell_trouble(jigsaw_source *source, const char *message) {
  source->link.on_trouble(source->link.context, message);
}

int jigsaw_recovered(jigsaw_source *source, int64_t from_ms, int64_t until_ms) {
  if (!is_own(source)) return -ECHILD;
  if (from_ms <= 0 || from_ms > until_ms) return -EINVAL;
  int64_t opened_ms = source->opened_at_ms + jr_now().lead_ms;
  if (from_ms < opened_ms - JR_JITTER_MS) {
    tell_trouble(source,
                 "jigsaw_recovered leaves out the time before this run; see jigsaw_recover");
  }
  int64_t clear_ms = opened_ms + (source->outbox.recovery.owed ? CLEARANCE_MS : -JR_JITTER_MS);
  return keep_recovered(source, from_ms > clear_ms ? from_ms : clear_ms, until_ms);
}

/* It records none itself, since a file that is now lost may have recorded them already. */
static int recover_first_start(jigsaw_source *source, const jigsaw_event *own_log, size_t count) {
  size_t earlier = 0;
  for (const jigsaw_event *one = own_log; count--; one++) {
    if (!one->type) return -EINVAL;
    bool counts = is_action(one->type) || strcmp(one->type, "blind") == 0;
    earlier += counts && one->t_ms < source->outbox.recovery.since_ms;
  }
  if (earlier != source->outbox.before_birth) {
    tell_trouble(source,
                 "the doubt about the time before this source's first start stays: record each"
                 " action of that time, and then give jigsaw_recover a log that has just those");
    return -ENOENT;
  }
  jr_text fields = {0};
  jr_text_format(&fields, ",\"first_start\":true");
  int result = keep(source, "recovered", 0, &fields);
  jr_text_free(&fields);
  if (!result) source->outbox.is_new = false;
  jr_link_exchange(&source->link, 0);
  return result;
}

static bool is_older(const jr_recovery *kept, const jigsaw_event *event) {
  return is_action(event->type) && kept->since_ms < event->t_ms && event->t_ms <= kept->after_ms;
}

/* Nothing tells which of them was not kept. */
static int doubt_older(jigsaw_source *source, const jigsaw_event *own_log, size_t count) {
  int64_t first_ms = INT64_MAX, last_ms = 0;
  for (size_t i = 0; i < count; i++) {
    if (!is_older(&source->outbox.recovery, &own_log[i])) continue;
    if (own_log[i].t_ms < first_ms) first_ms = own_log[i].t_ms;
    if (own_log[i].t_ms > last_ms) last_ms = own_log[i].t_ms;
  }
  return keep_blind(source, first_ms, last_ms + 1);
}

/* Whether the log's blinds up to the latest kept one are just those that were kept. */
static bool has_kept_blinds(const jr_recovery *kept, const jigsaw_event *own_log, size_t count) {
  uint64_t ends = 0;
  for (const jigsaw_event *one = own_log; count--; one++) {
    bool is_blind = one->type && strcmp(one->type, "blind") == 0;
    if (is_blind && kept->since_ms < one->until_ms && one->until_ms <= kept->blind_ms) {
      ends += (uint64_t)one->until_ms;
    }
  }
  return ends == kept->blind_ends;
}

/* Takes the action out of `kept`. Returns 1 if that lacks it, 0, or a negated errno. */
static int is_missing(const jigsaw_source *source, jr_recovery *kept, const jigsaw_event *action) {
  jr_text fields = {0}, line = {0};
  int result = action->t_ms > 0 ? write_fields(&fields, action) : -EINVAL;
  if (!result && strcmp(action->type, "blind") == 0) {
    result = action->until_ms > kept->blind_ms && action->until_ms > kept->since_ms;
  } else if (!result && is_older(kept, action)) {
    kept->older--;
  } else if (!result && action->t_ms > kept->after_ms && is_action(action->type)) {
    result = write_line(&line, source, action->type, 0, action->t_ms, &fields);
    if (!result) result = !jr_recovery_take(kept, jr_recovery_key(action->t_ms, line.bytes));
  }
  jr_text_free(&fields);
  jr_text_free(&line);
  return result;
}

/* Those of one time keep their order in the log. */
static int by_time(const void *left, const void *right) {
  const jigsaw_event *one = *(const jigsaw_event *const *)left;
  const jigsaw_event *other = *(const jigsaw_event *const *)right;
  if (one->t_ms != other->t_ms) return one->t_ms < other->t_ms ? -1 : 1;
  return (one > other) - (one < other);
}

int jigsaw_recover(jigsaw_source *source, const jigsaw_event *own_log, size_t count) {
  if (!is_own(source)) return -ECHILD;
  if (source->outbox.is_new && !source->link.records_first) {
    return recover_first_start(source, own_log, count);
  }
  if (!source->crashed) return 0;
  const jigsaw_event **missing = (const jigsaw_event **)calloc(count + 1, sizeof(jigsaw_event *));
  jr_recovery kept;
  if (!missing || !jr_recovery_copy(&kept, &source->outbox.recovery)) {
    free((void *)missing);
    return -ENOMEM;
  }
  jr_time now = jr_now();
  if (!has_kept_blinds(&kept, own_log, count)) kept.blind_ms = 0; /* All are then recorded. */
  bool is_pending = false; /* One of this run may be on its way to jigsaw_record. */
  size_t found = 0;
  int result = 0;
  for (size_t i = 0; i < count && !result; i++) {
    int lacks = is_missing(source, &kept, &own_log[i]);
    if (lacks > 0) missing[found++] = &own_log[i];
    if (lacks < 0) result = lacks;
    is_pending |= lacks > 0 && is_action(own_log[i].type) &&
                  own_log[i].t_ms - now.lead_ms > source->opened_at_ms;
  }
  qsort((void *)missing, found, sizeof(jigsaw_event *), by_time);
  if (!result && kept.older < 0) result = doubt_older(source, own_log, count);
  if (!result && (kept.count || kept.older || is_pending)) {
    tell_trouble(source,
                 "the log cannot be matched with what was kept, so the doubt stays: it must have"
                 " each action since the last clean start, just as jigsaw_record got it");
    result = -ENOENT;
  }
  for (size_t i = 0; i < found && !result; i++) result = jigsaw_record(source, missing[i]);
  free((void *)missing);
  free(kept.keys);
  int64_t from_ms = source->outbox.recovery.blind_ms;
  if (from_ms < kept.after_ms) from_ms = kept.after_ms;
  if (!result) result = keep_recovered(source, from_ms, now.ms);
  if (!result) jr_outbox_note_recovered(&source->outbox);
  return result;
}

void jigsaw_alive(jigsaw_source *source) {
  if (!is_own(source)) return;
  jr_link_exchange(&source->link, 0);
  jr_link_say(&source->link, "alive");
  jr_link_exchange(&source->link, 0);
}

static bool flush_by(jr_link *link, int64_t until_ms) {
  jr_link_exchange(link, 0);
  while (!jr_link_is_idle(link) && jr_ms_until(until_ms) > 0) {
    jr_link_exchange(link, jr_ms_until(until_ms));
  }
  return jr_link_is_idle(link);
}

int jigsaw_flush(jigsaw_source *source, int timeout_ms) {
  if (!is_own(source)) return -ECHILD;
  return flush_by(&source->link, jr_uptime_ms() + timeout_ms) ? 0 : -ETIMEDOUT;
}

void jigsaw_idle(jigsaw_source *source, int ms) {
  int64_t until_ms = jr_uptime_ms() + ms;
  do {
    jigsaw_alive(source);
    int64_t next_ms = jr_ms_until(until_ms) > ALIVE_MS ? jr_uptime_ms() + ALIVE_MS : until_ms;
    if (is_own(source)) flush_by(&source->link, next_ms);
    poll(NULL, 0, jr_ms_until(next_ms));
  } while (jr_ms_until(until_ms) > 0);
}

/* Whether the one line in flight is accepted by then. A new connection cannot tell. */
static bool await_reply(jr_link *link, int64_t until_ms) {
  link->accepted = false;
  while (link->awaited_count > 0 && jr_ms_until(until_ms) > 0) {
    jr_link_exchange(link, jr_ms_until(until_ms));
  }
  return link->accepted;
}

int jigsaw_end(jigsaw_source *source, int timeout_ms) {
  int result = jigsaw_flush(source, timeout_ms);
  if (result) return result;
  jr_link_say(&source->link, "end");
  return await_reply(&source->link, jr_uptime_ms() + timeout_ms) ? 0 : -ETIMEDOUT;
}

/* An action of which the agent may know. */
typedef struct {
  jigsaw_source *source; /* NULL until its record has been sent. */
  int64_t began_ms;      /* Its time as an uptime. */
  bool runs;
} open_action;

/* Returns 0 if the action may be done. */
static int record_first(jigsaw_source *source, const char *type, const jr_text *fields,
                        open_action *action) {
  jr_link *link = &source->link;
  int64_t until_ms = jr_uptime_ms() + source->tolerance_ms;
  /* Only a greeting can make the promise and not say "not moved". */
  while (flush_by(link, until_ms) && !link->promised) jr_link_hang_up(link);
  if (!jr_link_is_idle(link)) return -ENOTCONN;
  /* Only the number is kept. If no reply comes the action is not done, so it is never resent. */
  int64_t number = ++source->outbox.last;
  source->outbox.acting = true;
  int result = jr_outbox_save(&source->outbox);
  jr_time time = jr_now();
  if (!source->open_actions) link->acting_ms = time.ms;
  jr_text line = {0};
  if (!result) result = write_line(&line, source, type, number, time.ms, fields);
  if (result) {
    source->outbox.last--;
    source->outbox.acting = source->open_actions > 0;
    if (!source->open_actions) link->acting_ms = 0;
  } else {
    *action = (open_action){.source = source, .began_ms = time.ms - time.lead_ms};
    source->open_actions++;
    forget_breach(link); /* An earlier action's reply may have come late. */
    jr_link_send_once(link, number, &line);
    result = await_reply(link, action->began_ms + source->tolerance_ms) ? 0 : -ECANCELED;
    if (link->broken_rule.bytes) result = -EPERM;
  }
  jr_text_free(&line);
  return result;
}

/* Tells the agent that the action is over. One within another's function ends before that. */
static void finish(open_action *action) {
  jigsaw_source *source = action->source;
  if (!source) return;
  bool overran = action->runs && jr_uptime_ms() - action->began_ms > source->tolerance_ms;
  bool is_last = --source->open_actions == 0;
  if (is_last) source->link.acting_ms = 0;
  if (is_own(source)) {
    jr_time now = jr_now();
    if (overran && keep_blind(source, action->began_ms + now.lead_ms, now.ms)) {
      jr_outbox_skip(&source->outbox);
    }
    if (is_last) jr_outbox_note_actions_over(&source->outbox);
    if (is_last) jr_link_tell_actions_over(&source->link);
    if (overran) tell_trouble(source, "an action overran its time, so is in doubt");
  }
  if (is_last && source->closed) release(source);
}

jigsaw_breach jigsaw_would_break(const jigsaw_source *source) {
  if (!source->would_break) return (jigsaw_breach){NULL, NULL};
  return (jigsaw_breach){source->link.broken_rule.bytes, source->link.broken_place.bytes};
}

int jigsaw_act(jigsaw_source *source, const jigsaw_event *event, void (*action)(void *context),
               void *context) {
  if (!is_own(source)) return -ECHILD;
  if (!source->link.records_first || event->t_ms || !action) return -EINVAL;
  __attribute__((cleanup(finish))) open_action opened = {0};
  jr_text fields = {0};
  int result = write_fields(&fields, event);
  if (event->unless_breach) jr_text_format(&fields, ",\"unless_breach\":true");
  if (!result) result = record_first(source, event->type, &fields, &opened);
  jr_text_free(&fields);
  source->would_break = result == -EPERM && source->link.broken_rule.bytes;
  if (result) return result;
  source->link.has_fix |= is_fix(event);
  /* The last fifth of the tolerance is left for the action. */
  if (jr_uptime_ms() - opened.began_ms > (int64_t)source->tolerance_ms * 4 / 5) return -ECANCELED;
  opened.runs = true;
  action(context);
  return 0;
}
