/* Calls the C client as it is told. program.py describes the commands. */
#include <errno.h>
#include <inttypes.h>
#include <jigsaw_robot.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { COMMAND, TYPE, LAT, LON, KIND, AMOUNT, T, UNTIL, NOTE, DELAY_MS, WORDS };
enum { MOST_NOTED = 1024 };

static jigsaw_event own_log[MOST_NOTED];
static jigsaw_field notes[MOST_NOTED];
static size_t noted;

static void on_trouble(void *context, const char *message) {
  (void)context;
  printf("trouble %s\n", message);
}

static void action(void *context) {
  char **words = context;
  struct timespec now;
  poll(NULL, 0, atoi(words[DELAY_MS]));
  clock_gettime(CLOCK_REALTIME, &now);
  printf("did %s %" PRId64 "\n", words[NOTE], (int64_t)now.tv_sec * 1000 + now.tv_nsec / 1000000);
}

static int report(jigsaw_source *source, char **words) {
  size_t size = strlen(words[NOTE]) / 2;
  char *note = calloc(size + 1, 1);
  if (!note) abort();
  for (size_t i = 0; i < size; i++) {
    const char digits[] = {words[NOTE][2 * i], words[NOTE][2 * i + 1], '\0'};
    note[i] = (char)strtol(digits, NULL, 16);
  }
  jigsaw_event event = {.type = words[TYPE],
                        .lat = atof(words[LAT]),
                        .lon = atof(words[LON]),
                        .kind = *words[KIND] ? words[KIND] : NULL,
                        .amount = atoll(words[AMOUNT]),
                        .t_ms = atoll(words[T]),
                        .until_ms = atoll(words[UNTIL]),
                        .fields = &(jigsaw_field){.name = "note", .text = note},
                        .field_count = 1};
  if (strcmp(words[COMMAND], "note") == 0) {
    notes[noted] = *event.fields;
    event.fields = &notes[noted];
    event.type = strdup(event.type);
    event.kind = event.kind ? strdup(event.kind) : NULL;
    own_log[noted++] = event;
    return 0;
  }
  event.unless_breach = strcmp(words[COMMAND], "unless") == 0;
  bool acts = event.unless_breach || strcmp(words[COMMAND], "act") == 0;
  int result = acts ? jigsaw_act(source, &event, action, words) : jigsaw_record(source, &event);
  if (result == -EPERM) {
    jigsaw_breach breach = jigsaw_would_break(source);
    printf("trouble would break %s at %s\n", breach.rule, breach.place);
  }
  free(note);
  return result;
}

static int run(jigsaw_source *source, char **words) {
  const char *command = words[COMMAND];
  if (strcmp(command, "alive") == 0) {
    jigsaw_alive(source);
  } else if (strcmp(command, "idle") == 0) {
    jigsaw_idle(source, atoi(words[1]));
  } else if (strcmp(command, "recovered") == 0) {
    return jigsaw_recovered(source, atoll(words[1]), atoll(words[2]));
  } else if (strcmp(command, "recover") == 0) {
    return jigsaw_recover(source, own_log, noted);
  } else if (strcmp(command, "flush") == 0) {
    return jigsaw_flush(source, atoi(words[1]));
  } else if (strcmp(command, "end") == 0) {
    return jigsaw_end(source, atoi(words[1]));
  } else {
    return report(source, words);
  }
  return 0;
}

int main(int count, char **arguments) {
  if (count != 8) return 2;
  signal(SIGXFSZ, SIG_IGN); /* A limit on the size of files stands for a full disk. */
  setvbuf(stdout, NULL, _IOLBF, 0);
  jigsaw_options options = {.name = arguments[1],
                            .concerns = arguments[2],
                            .records_first = atoi(arguments[3]),
                            .tolerance_ms = atoi(arguments[4]),
                            .max_bytes = (size_t)atoll(arguments[5]),
                            .socket = arguments[6],
                            .folder = arguments[7],
                            .on_trouble = on_trouble};
  jigsaw_source *source;
  puts(jigsaw_open(&source, &options) ? "error" : "ok");
  char *line = NULL;
  size_t room = 0;
  while (source && getline(&line, &room, stdin) > 0) {
    char *words[WORDS], *rest = line;
    bool orphan = strncmp(line, "orphan\t", 7) == 0;
    bool forks = orphan || strncmp(line, "fork\t", 5) == 0;
    pid_t parent = getpid();
    if (forks && fork()) {
      if (orphan) break;
      continue;
    }
    while (orphan && getppid() == parent) poll(NULL, 0, 5);
    if (forks) strsep(&rest, "\t");
    for (int i = 0; i < WORDS; i++) words[i] = strsep(&rest, "\t\n");
    if (strcmp(words[COMMAND], "crashed") == 0) {
      printf("%d\n", jigsaw_crashed(source));
    } else if (strcmp(words[COMMAND], "reopen") == 0) {
      puts(jigsaw_close(source) || jigsaw_open(&source, &options) ? "error" : "ok");
    } else {
      puts(run(source, words) ? "error" : "ok");
    }
    if (forks) {
      close(STDOUT_FILENO);
      sleep(10);
      _exit(0);
    }
  }
  free(line);
  return jigsaw_close(source) ? 1 : 0;
}
