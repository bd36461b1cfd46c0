#include "link.h"

#include <errno.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

enum { REDIAL_MS = 50, RETRY_MS = 1000 };

bool jr_link_is_idle(const jr_link *link) {
  return link->socket >= 0 && link->awaited_count == 0 && !link->outbox->first;
}

void jr_link_hang_up(jr_link *link) {
  if (link->socket >= 0 && link->acting_ms) {
    link->left_socket = link->socket;
  } else if (link->socket >= 0) {
    close(link->socket);
  }
  link->socket = -1;
  link->promised = false;
  link->awaited_count = 0;
  link->queued_through = 0;
  jr_text_free(&link->unwritten);
  jr_text_free(&link->unread);
}

/* By how much the clock has been set since it had that lead, in this boot. */
static int64_t clock_set_ms(int64_t lead_ms) {
  int64_t set_ms = jr_now().lead_ms - lead_ms;
  return set_ms >= -JR_JITTER_MS && set_ms <= JR_JITTER_MS ? 0 : set_ms;
}

/* Ends the line whose fields have been added. */
static void finish(jr_link *link, const jr_line *dated_by, jr_sent sent, int64_t acting_ms) {
  link->told_acting_ms = acting_ms;
  if (dated_by && dated_by->of_this_boot) {
    int64_t set_ms = clock_set_ms(dated_by->time.lead_ms);
    /* A 0 tells the agent that a line which has waited can be trusted. */
    if (set_ms || dated_by->number <= link->waited_through) {
      jr_text_format(&link->unwritten, ",\"clock_set\":%" PRId64, set_ms);
    }
  }
  jr_text_add(&link->unwritten, "}\n", 2);
  link->awaited[(link->oldest + link->awaited_count++) % JR_WINDOW] = sent;
}

/* With a line, it vouches for what came before that; otherwise for everything until now. */
static void sign(jr_link *link, const char *type, const jr_line *before, bool greets,
                 bool may_be_still) {
  jr_text *out = &link->unwritten;
  int64_t number = before ? before->number - 1 : link->outbox->last;
  /* The promise would excuse a skipped number, so it waits until the agent has seen that. */
  bool promises = link->records_first && link->outbox->answered >= link->outbox->lost;
  jr_text_format(out, "{\"type\":\"%s\"", type);
  jr_text_add(out, link->source.bytes, link->source.size);
  jr_text_add(out, link->concerns.bytes, link->concerns.size);
  jr_text_format(out, ",\"source_seq\":%" PRId64 ",\"t\":%" PRId64 "%s", number,
                 before ? before->time.ms : jr_now().ms, promises ? ",\"records_first\":true" : "");
  if (strcmp(type, "alive") == 0 && !(link->has_fix && may_be_still))
    jr_text_format(out, ",\"still\":false");
  int64_t acting_ms = before ? jr_line_acting_ms(before) : 0;
  if (!acting_ms) acting_ms = link->acting_ms;
  if (acting_ms) jr_text_format(out, ",\"acting\":%" PRId64, acting_ms);
  if (greets) jr_text_format(out, ",\"numbers_id\":\"%s\"", link->outbox->numbers_id);
  if (greets && link->outbox->born_in_this_boot) {
    jr_text_format(out, ",\"numbers_clock_set\":%" PRId64,
                   clock_set_ms(link->outbox->birth_lead_ms));
  }
  if (greets && link->outbox->interrupted) jr_text_format(out, ",\"interrupted\":true");
  /* Or the agent may take this time for a kept line's. */
  if (greets && !before) jr_text_format(out, ",\"clock_set\":0");
  finish(link, before, (jr_sent){.number = number, .promises = promises, .greets = greets},
         acting_ms);
}

static void say(jr_link *link, const char *type, bool may_be_still) {
  jr_outbox *box = link->outbox;
  bool caught_up = !box->first || box->newest->number <= link->queued_through;
  if (link->socket >= 0 && caught_up && link->awaited_count < JR_WINDOW &&
      jr_outbox_may_tell_last(box)) {
    sign(link, type, NULL, false, may_be_still);
  }
}

void jr_link_say(jr_link *link, const char *type) { say(link, type, true); }

void jr_link_send_once(jr_link *link, int64_t number, const jr_text *text) {
  jr_text_add(&link->unwritten, text->bytes, text->size - 1);
  finish(link, NULL, (jr_sent){.number = number}, link->acting_ms);
}

static void dial(jr_link *link) {
  /* It can keep only one socket open for an action. The agent waits for that action's end anyway.
   */
  if (link->left_socket >= 0 || jr_uptime_ms() < link->dials_at_ms) return;
  link->dials_at_ms = jr_uptime_ms() + REDIAL_MS;
  if (!link->outbox->first && !jr_outbox_may_tell_last(link->outbox)) return;
  link->socket = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (link->socket < 0) return;
  if (connect(link->socket, (const struct sockaddr *)&link->address, sizeof link->address)) {
    close(link->socket);
    link->socket = -1;
  } else {
    link->waited_through = link->outbox->last;
    sign(link, "alive", link->outbox->first, true, true);
  }
}

static bool write_lines(jr_link *link) {
  const jr_line *line = link->outbox->first;
  for (; line && link->awaited_count < JR_WINDOW; line = line->next) {
    if (line->number <= link->queued_through) continue;
    jr_text_add(&link->unwritten, line->text, line->size - 1);
    finish(link, line, (jr_sent){.number = line->number, .kept = true}, jr_line_acting_ms(line));
    link->queued_through = line->number;
  }
  /* The program has not asked for this line, so it says nothing of the position. */
  if (link->told_acting_ms && link->told_acting_ms != link->acting_ms) say(link, "alive", false);
  if (link->unwritten.failed) return false;
  if (link->unwritten.size == 0) return true;
  ssize_t size = send(link->socket, link->unwritten.bytes, link->unwritten.size, MSG_NOSIGNAL);
  if (size > 0) jr_text_drop(&link->unwritten, (size_t)size);
  /* An agent that has gone may have left replies, after which reading ends. */
  return size >= 0 || errno == EAGAIN || errno == EINTR || errno == EPIPE;
}

/* Adds the text that follows the key. A name has no control character, so only a quote or a
 * backslash in it is escaped. */
static void take_name(jr_text *name, const char *reply, const char *key) {
  const char *at = strstr(reply, key);
  for (at = at ? at + strlen(key) : ""; *at && *at != '"'; at++) {
    if (*at == '\\' && at[1]) at++;
    jr_text_add(name, at, 1);
  }
}

/* Replies have no spaces, and a quote within a text has a backslash before it. So
 * a search finds only real fields. Returns whether the connection may go on. */
static bool take_reply(jr_link *link, const char *reply, int64_t *answered) {
  bool accepted = strstr(reply, "\"recorded\":true") != NULL;
  if (link->awaited_count == 0 || !(accepted || strstr(reply, "\"recorded\":false"))) return false;
  if (strstr(reply, "\"retry\":true")) {
    link->dials_at_ms = jr_uptime_ms() + RETRY_MS;
    return false;
  }
  jr_sent sent = link->awaited[link->oldest];
  link->oldest = (link->oldest + 1) % JR_WINDOW;
  link->awaited_count--;
  link->accepted = accepted;
  if (accepted && sent.greets) jr_outbox_note_interruption_heard(link->outbox);
  link->promised |= accepted && sent.promises;
  const char *breach = strstr(reply, "\"would_break\":{");
  if ((accepted || breach || sent.kept) && sent.number > *answered) *answered = sent.number;
  if (breach) {
    take_name(&link->broken_rule, breach, "\"rule\":\"");
    take_name(&link->broken_place, breach, "\"place\":\"");
  } else if (!accepted) {
    char message[1024];
    snprintf(message, sizeof message, "the agent refused line %" PRId64 ": %s", sent.number, reply);
    link->on_trouble(link->context, message);
  }
  return true;
}

static bool read_replies(jr_link *link) {
  char received[16384];
  ssize_t size = recv(link->socket, received, sizeof received, 0);
  if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
  jr_text *unread = &link->unread;
  jr_text_add(unread, received, (size_t)size);
  int64_t answered = link->outbox->answered;
  bool goes_on = !unread->failed;
  for (char *end; goes_on && (end = memchr(unread->bytes, '\n', unread->size));) {
    *end = '\0';
    goes_on = take_reply(link, unread->bytes, &answered);
    jr_text_drop(unread, (size_t)(end + 1 - unread->bytes));
  }
  jr_outbox_forget_through(link->outbox, answered);
  return goes_on;
}

void jr_link_tell_actions_over(jr_link *link) {
  if (link->left_socket >= 0) close(link->left_socket);
  link->left_socket = -1;
  jr_link_exchange(link, 0);
}

void jr_link_exchange(jr_link *link, int wait_ms) {
  if (link->socket < 0) dial(link);
  if (link->socket < 0) {
    poll(NULL, 0, wait_ms < REDIAL_MS ? wait_ms : REDIAL_MS);
    return;
  }
  bool goes_on = write_lines(link);
  struct pollfd ready = {link->socket, link->unwritten.size ? POLLIN | POLLOUT : POLLIN, 0};
  if (goes_on && poll(&ready, 1, wait_ms) > 0 && (ready.revents & ~POLLOUT)) {
    goes_on = read_replies(link);
  }
  if (!goes_on) jr_link_hang_up(link);
}
