#include "outbox.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SLACK_BYTES = 1 << 16, SUM_BYTES = 9 };

/* The CRC-32 of zlib, in hexadecimal and with a space after it. */
static void write_sum(char sum[SUM_BYTES + 1], const char *bytes, size_t size) {
  uint32_t crc = UINT32_MAX;
  for (size_t i = 0; i < size; i++) {
    crc ^= (unsigned char)bytes[i];
    for (int bit = 0; bit < 8; bit++) crc = (crc >> 1) ^ (crc & 1 ? 0xEDB88320 : 0);
  }
  snprintf(sum, SUM_BYTES + 1, "%08" PRIx32 " ", ~crc);
}

/* Frees the body. The newline comes first, so a torn record cannot spoil the next one. */
static void frame(jr_text *out, jr_text *body) {
  char sum[SUM_BYTES + 1];
  write_sum(sum, body->bytes, body->size);
  out->failed |= body->failed;
  jr_text_format(out, "\n%s", sum);
  jr_text_add(out, body->bytes, body->size);
  jr_text_free(body);
}

static void frame_line(jr_text *out, const jr_outbox *box, const jr_line *line) {
  jr_text body = {0};
  jr_text_format(&body, "L %" PRId64 " %" PRId64 " %" PRId64 " %s ", line->number, line->time.ms,
                 line->time.lead_ms, line->of_this_boot ? box->boot : "-");
  jr_text_add(&body, line->text, line->size);
  frame(out, &body);
}

static void frame_state(jr_text *out, const jr_outbox *box) {
  jr_text body = {0};
  jr_text_format(&body, "A %d", box->acting || box->interrupted);
  frame(out, &body);
  body = (jr_text){0};
  jr_text_format(&body, "S %" PRId64 " %" PRId64 " %" PRId64 " %d %" PRId64, box->last,
                 box->answered, box->lost, box->exposed, box->latest_ms);
  frame(out, &body);
}

static void frame_id(jr_text *out, const jr_outbox *box) {
  jr_text body = {0};
  jr_text_format(&body, "I %s", box->numbers_id);
  frame(out, &body);
  if (!box->born_in_this_boot) return;
  body = (jr_text){0};
  jr_text_format(&body, "B %" PRId64 " %s", box->birth_lead_ms, box->boot);
  frame(out, &body);
}

static void frame_recovery(jr_text *out, const jr_recovery *recovery) {
  jr_text body = {0};
  jr_text_format(&body, "R %" PRId64 " %" PRId64 " %" PRId64 " %" PRId64 " %d", recovery->since_ms,
                 recovery->after_ms, recovery->older, recovery->blind_ms, recovery->owed);
  jr_text_format(&body, " %" PRId64 " %" PRIu64, recovery->acted_ms, recovery->blind_ends);
  for (int i = 0; i < recovery->count; i++) {
    jr_text_format(&body, " %" PRId64 " %" PRIu64, recovery->keys[i].t_ms,
                   recovery->keys[i].digest);
  }
  frame(out, &body);
}

static void load_recovery(jr_recovery *recovery, const char *numbers) {
  char *rest;
  free(recovery->keys);
  *recovery = (jr_recovery){.since_ms = strtoll(numbers, &rest, 10)};
  recovery->after_ms = strtoll(rest, &rest, 10);
  recovery->older = strtoll(rest, &rest, 10);
  recovery->blind_ms = strtoll(rest, &rest, 10);
  recovery->owed = strtoll(rest, &rest, 10);
  recovery->acted_ms = strtoll(rest, &rest, 10);
  recovery->blind_ends = strtoull(rest, &rest, 10);
  for (int64_t t_ms; (t_ms = strtoll(rest, &rest, 10)) > 0;) {
    jr_recovery_remember(recovery, (jr_key){t_ms, strtoull(rest, &rest, 10)});
  }
}

static int write_at(int file, const jr_text *content, size_t offset) {
  if (content->failed) return -ENOMEM;
  for (size_t done = 0; done < content->size;) {
    ssize_t size =
        pwrite(file, content->bytes + done, content->size - done, (off_t)(offset + done));
    if (size < 0 && errno != EINTR) return -errno;
    if (size > 0) done += (size_t)size;
  }
  return 0;
}

/* Frees the record. */
static int append(jr_outbox *box, jr_text *record, bool sync) {
  int result = write_at(box->file, record, box->file_bytes);
  if (!result && sync && fdatasync(box->file)) result = -errno;
  if (!result) {
    box->file_bytes += record->size;
    if (sync) box->unsynced_answers = 0;
    if (sync) box->last_is_unstored = false;
  } else if (ftruncate(box->file, (off_t)box->file_bytes)) {
    /* The caller is told that it is not kept, so it must not come back after a restart. If it
     * cannot be cut off, the next record overwrites it. */
  }
  jr_text_free(record);
  return result;
}

static int append_state(jr_outbox *box, bool sync) {
  jr_text record = {0};
  frame_state(&record, box);
  return append(box, &record, sync);
}

static jr_line *new_line(int64_t number, jr_time time, const char *text, size_t size) {
  jr_line *line = calloc(1, sizeof *line + size + 1);
  if (line) {
    line->number = number;
    line->time = time;
    line->size = size;
    memcpy(line->text, text, size);
  }
  return line;
}

static bool has_type(const jr_line *line, const char *type) {
  char start[32];
  int size = snprintf(start, sizeof start, "{\"type\":\"%s\"", type);
  return strncmp(line->text, start, (size_t)size) == 0;
}

/* A recovery must not give an action again, nor lift a blind of the program's own. */
static int64_t bounds_recovery_ms(const jr_line *line) {
  if (has_type(line, "blind")) {
    static const char name[] = ",\"until\":";
    const char *field = strstr(line->text, name);
    int64_t until_ms = field ? strtoll(field + strlen(name), NULL, 10) : 0;
    return until_ms > 0 ? until_ms : jr_now().ms;
  }
  bool acts = !has_type(line, "position") && !has_type(line, "off") && !has_type(line, "recovered");
  return acts ? line->time.ms : 0;
}

static void hold(jr_outbox *box, jr_line *line, bool dated) {
  *(box->first ? &box->newest->next : &box->first) = line;
  box->newest = line;
  box->kept_bytes += line->size;
  if (line->number > box->last) box->last = line->number;
  int64_t bound_ms = bounds_recovery_ms(line);
  if (bound_ms > box->latest_ms) box->latest_ms = bound_ms;
  box->before_birth += bound_ms > 0 && line->time.ms < box->recovery.since_ms;
  if (has_type(line, "blind")) {
    jr_recovery_remember_blind(&box->recovery, bound_ms);
  } else if (bound_ms) {
    jr_recovery_remember(&box->recovery, jr_recovery_key(line->time.ms, line->text));
    /* The program's log has another time for it. */
    if (!dated) jr_recovery_count_through(&box->recovery, bound_ms);
  }
}

static size_t drop_through(jr_outbox *box, int64_t number) {
  size_t count = 0;
  for (; box->first && box->first->number <= number; count++) {
    jr_line *line = box->first;
    box->first = line->next;
    box->kept_bytes -= line->size;
    free(line);
  }
  return count;
}

static int load_record(jr_outbox *box, const char *body, size_t size, int64_t dated_number) {
  int64_t number, answered, lost, latest_ms;
  jr_time time;
  char boot[JR_BOOT_BYTES];
  int exposed, start = 0;
  if (sscanf(body, "L %" SCNd64 " %" SCNd64 " %" SCNd64 " %36s %n", &number, &time.ms,
             &time.lead_ms, boot, &start) == 4 &&
      (size_t)start < size) {
    jr_line *line = new_line(number, time, body + start, size - (size_t)start);
    if (!line) return -ENOMEM;
    line->of_this_boot = strcmp(boot, box->boot) == 0;
    hold(box, line, number == dated_number);
  } else if (sscanf(body, "S %" SCNd64 " %" SCNd64 " %" SCNd64 " %d %" SCNd64, &number, &answered,
                    &lost, &exposed, &latest_ms) == 5) {
    box->last = number;
    box->answered = answered;
    box->lost = lost;
    box->exposed = exposed;
    box->latest_ms = latest_ms;
    drop_through(box, answered);
  } else if (sscanf(body, "B %" SCNd64 " %36s", &box->birth_lead_ms, boot) == 2) {
    box->born_in_this_boot = strcmp(boot, box->boot) == 0;
  }
  return 0;
}

static int draw_id(jr_outbox *box, int64_t born_ms) {
  uint64_t random;
  /* Unlike getrandom, this does not wait for entropy early in a boot. */
  int file = open("/dev/urandom", O_RDONLY | O_CLOEXEC);
  if (file < 0) return -errno;
  ssize_t size = read(file, &random, sizeof random);
  close(file);
  if (size != sizeof random) return -EIO;
  snprintf(box->numbers_id, sizeof box->numbers_id, "%" PRId64 "-%016" PRIx64, born_ms, random);
  return 0;
}

/* Leaves out damaged records. The numbers that are then missing tell the agent. */
static int load(jr_outbox *box) {
  int file = openat(box->folder, box->path, O_RDONLY | O_CLOEXEC);
  box->is_new = file < 0;
  if (file < 0) return errno == ENOENT ? 0 : -errno;
  FILE *in = fdopen(file, "r");
  if (!in) {
    close(file);
    return -ENOMEM;
  }
  char *record = NULL, sum[SUM_BYTES + 1];
  size_t room = 0;
  int result = 0;
  bool ends_damaged = true, has_recovery = false, damaged = false, has_hole = false;
  bool was_unheard = false;
  int64_t dated_number = 0;
  box->exposed = true; /* Until a record says otherwise. */
  for (ssize_t size; !result && (size = getline(&record, &room, in)) > 0;) {
    if (record[size - 1] == '\n') record[--size] = '\0';
    bool was_damaged = damaged;
    ends_damaged = true;
    damaged |= size > 0;
    if (size <= SUM_BYTES) continue;
    size_t body_size = (size_t)size - SUM_BYTES;
    write_sum(sum, record + SUM_BYTES, body_size);
    ends_damaged = memcmp(sum, record, SUM_BYTES) != 0;
    if (ends_damaged) continue;
    has_hole = damaged = was_damaged;
    const char *body = record + SUM_BYTES;
    result = load_record(box, body, body_size, dated_number);
    dated_number = body[0] == 'T' ? strtoll(body + 1, NULL, 10) : 0;
    if (body[0] == 'I') sscanf(body, "I %39s", box->numbers_id);
    if (body[0] == 'A') box->interrupted = strcmp(body, "A 1") == 0;
    if (body[0] == 'N') was_unheard = strcmp(body, "N 1") == 0; /* Only 0.7.0 wrote it. */
    if (body[0] == 'R') load_recovery(&box->recovery, body + 1);
    has_recovery |= body[0] == 'R';
  }
  /* An action that counts as kept may be gone, so its doubt must stay. */
  if (has_hole) box->recovery.blind_ms = box->latest_ms;
  if (has_hole || !has_recovery) jr_recovery_begin_after(&box->recovery, box->latest_ms);
  /* The agent may know the numbers that were there, and must not know the crash's. No run takes as
   * many as the clock has milliseconds. */
  if (ends_damaged && box->exposed) box->last += jr_now().ms;
  if (!result && !feof(in)) result = -EIO;
  box->interrupted |= damaged;
  /* An earlier release made the file, at a time not known. */
  if (!result && !*box->numbers_id && !damaged && !was_unheard) result = draw_id(box, 0);
  free(record);
  fclose(in);
  return result;
}

static int read_boot(char boot[JR_BOOT_BYTES]) {
  int file = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
  if (file < 0) return -errno;
  ssize_t size = read(file, boot, JR_BOOT_BYTES - 1);
  close(file);
  return size == JR_BOOT_BYTES - 1 ? 0 : -EIO;
}

static int sync_parent(int folder) {
  int parent = openat(folder, "..", O_RDONLY | O_CLOEXEC);
  if (parent < 0) return -errno;
  int result = fsync(parent) ? -errno : 0;
  close(parent);
  return result;
}

int jr_outbox_open(jr_outbox *box, const char *folder, const char *name, size_t max_bytes) {
  char lock[JR_PATH_BYTES];
  *box = (jr_outbox){.max_bytes = max_bytes, .folder = -1, .lock = -1, .file = -1};
  snprintf(lock, sizeof lock, "%s.lock", name);
  snprintf(box->path, sizeof box->path, "%s.lines", name);
  snprintf(box->draft, sizeof box->draft, "%s.draft", name);
  if (mkdir(folder, 0700) && errno != EEXIST) return -errno;
  box->folder = open(folder, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (box->folder < 0) return -errno;
  box->lock = openat(box->folder, lock, O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (box->lock < 0) return -errno;
  if (flock(box->lock, LOCK_EX | LOCK_NB)) return errno == EWOULDBLOCK ? -EBUSY : -errno;
  int result = sync_parent(box->folder);
  if (!result) result = read_boot(box->boot);
  return result ? result : load(box);
}

int jr_outbox_begin_run(jr_outbox *box, jr_time now) {
  jr_recovery *recovery = &box->recovery;
  if (!box->exposed && !recovery->owed) {
    jr_recovery_start_clean(recovery, now.ms);
    box->latest_ms = recovery->after_ms;
    if (recovery->blind_ms > box->latest_ms) box->latest_ms = recovery->blind_ms;
  } else if (!box->exposed || !box->latest_ms) {
    if (now.ms > box->latest_ms) box->latest_ms = now.ms;
    if (!recovery->owed) jr_recovery_begin_after(recovery, box->latest_ms);
  }
  if (box->exposed) {
    box->lost = ++box->last;
    recovery->owed = true;
  }
  if (*box->numbers_id) return 0;
  box->born_in_this_boot = true;
  box->birth_lead_ms = now.lead_ms;
  return draw_id(box, now.ms);
}

int jr_outbox_rewrite(jr_outbox *box) {
  int file = openat(box->folder, box->draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  if (file < 0) return -errno;
  jr_text content = {0};
  for (const jr_line *line = box->first; line; line = line->next) frame_line(&content, box, line);
  frame_id(&content, box);
  size_t before = content.size;
  frame_recovery(&content, &box->recovery);
  box->recovery_bytes = content.size - before;
  frame_state(&content, box);
  int result = write_at(file, &content, 0);
  if (!result && (fsync(file) || renameat(box->folder, box->draft, box->folder, box->path))) {
    result = -errno;
  }
  if (result) {
    close(file);
  } else {
    if (box->file >= 0) close(box->file);
    box->file = file;
    box->file_bytes = content.size;
    box->unsynced_answers = 0;
    result = fsync(box->folder) ? -errno : 0;
  }
  jr_text_free(&content);
  return result;
}

int jr_outbox_keep(jr_outbox *box, jr_time time, bool of_this_boot, bool dated,
                   const jr_text *text) {
  if (box->kept_bytes + text->size > box->max_bytes) return -ENOBUFS;
  jr_line *line = new_line(box->last + 1, time, text->bytes, text->size);
  if (!line) return -ENOMEM;
  line->of_this_boot = of_this_boot;
  jr_text record = {0};
  dated = dated && !has_type(line, "blind") && bounds_recovery_ms(line) > 0;
  if (dated) {
    jr_text body = {0};
    jr_text_format(&body, "T %" PRId64, line->number);
    frame(&record, &body);
  }
  frame_line(&record, box, line);
  int result = append(box, &record, true);
  if (result) {
    free(line);
  } else {
    hold(box, line, dated);
  }
  return result;
}

/* A note that stays costs doubt only if the agent, too, has missed the action's end. */
void jr_outbox_note_interruption_heard(jr_outbox *box) {
  if (!box->interrupted) return;
  box->interrupted = false;
  append_state(box, false);
}

void jr_outbox_note_actions_over(jr_outbox *box) {
  box->acting = false;
  append_state(box, false);
}

/* A failure only asks for the recovery again. */
void jr_outbox_note_recovered(jr_outbox *box) {
  box->recovery.owed = false;
  jr_outbox_rewrite(box);
}

int64_t jr_line_acting_ms(const jr_line *line) {
  static const char name[] = ",\"acting\":";
  const char *field = strrchr(line->text, ',');
  if (!field || strncmp(field, name, strlen(name)) != 0) return 0;
  char *rest;
  int64_t acting_ms = strtoll(field + strlen(name), &rest, 10);
  return strcmp(rest, "}") == 0 ? acting_ms : 0;
}

void jr_outbox_skip(jr_outbox *box) {
  box->lost = ++box->last;
  box->last_is_unstored = true;
  jr_outbox_save(box);
}

bool jr_outbox_may_tell_last(jr_outbox *box) {
  return !box->last_is_unstored || !jr_outbox_save(box) || !box->exposed;
}

/* A failure to write costs only repeats, which the agent knows. */
void jr_outbox_forget_through(jr_outbox *box, int64_t number) {
  if (number > box->answered) box->answered = number;
  size_t count = drop_through(box, number);
  box->unsynced_answers += count;
  if (box->file_bytes > 3 * (box->kept_bytes + box->recovery_bytes) + SLACK_BYTES) {
    jr_outbox_rewrite(box);
  } else if (count > 0) {
    append_state(box, box->unsynced_answers >= JR_WINDOW);
  }
}

int jr_outbox_save(jr_outbox *box) { return append_state(box, true); }

void jr_outbox_close(jr_outbox *box) {
  drop_through(box, INT64_MAX);
  free(box->recovery.keys);
  if (box->file >= 0) close(box->file);
  if (box->lock >= 0) close(box->lock);
  if (box->folder >= 0) close(box->folder);
}
