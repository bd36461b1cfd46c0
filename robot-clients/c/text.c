#include "text.h"

#include <inttypes.h>
#include <math.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

void jr_text_add(jr_text *text, const char *bytes, size_t size) {
  if (!text->failed && text->size + size >= text->room) {
    size_t room = 2 * (text->size + size) + 64;
    char *grown = realloc(text->bytes, room);
    text->failed = !grown;
    if (grown) {
      text->bytes = grown;
      text->room = room;
    }
  }
  if (!text->failed && size > 0) {
    memcpy(text->bytes + text->size, bytes, size);
    text->size += size;
  }
  if (!text->failed) text->bytes[text->size] = '\0';
}

void jr_text_format(jr_text *text, const char *format, ...) {
  char part[256];
  va_list values;
  va_start(values, format);
  int size = vsnprintf(part, sizeof part, format, values);
  va_end(values);
  text->failed |= size < 0 || (size_t)size >= sizeof part;
  if (!text->failed) jr_text_add(text, part, (size_t)size);
}

void jr_text_quote(jr_text *text, const char *bytes, size_t size) {
  jr_text_add(text, "\"", 1);
  for (size_t i = 0; i < size; i++) {
    unsigned char byte = (unsigned char)bytes[i];
    if (byte < ' ' || byte == '"' || byte == '\\') {
      jr_text_format(text, "\\u%04x", byte);
    } else {
      jr_text_add(text, bytes + i, 1);
    }
  }
  jr_text_add(text, "\"", 1);
}

void jr_text_drop(jr_text *text, size_t first_bytes) {
  if (first_bytes == 0) return;
  text->size -= first_bytes;
  memmove(text->bytes, text->bytes + first_bytes, text->size + 1);
}

void jr_text_free(jr_text *text) {
  free(text->bytes);
  *text = (jr_text){0};
}

static void add_field(jr_text *text, const char *name, const char *value, int64_t number) {
  jr_text_add(text, ",", 1);
  jr_text_quote(text, name, strlen(name));
  jr_text_add(text, ":", 1);
  if (value) {
    jr_text_quote(text, value, strlen(value));
  } else {
    jr_text_format(text, "%" PRId64, number);
  }
}

/* It prints integers, because %f writes a decimal comma in some locales. */
static bool add_degrees(jr_text *text, const char *name, double degrees) {
  double size = degrees < 0 ? -degrees : degrees;
  if (size > 180) return false;
  long e7 = (long)(size * 1e7 + 0.5);
  jr_text_format(text, ",\"%s\":%s%ld.%07ld", name, degrees < 0 ? "-" : "", e7 / 10000000,
                 e7 % 10000000);
  return true;
}

static bool add_height(jr_text *text, const char *name, const double *metres) {
  if (!metres || isnan(*metres)) return true;
  double size = *metres < 0 ? -*metres : *metres;
  if (size > 1e6) return false;
  long cm = (long)(size * 100 + 0.5);
  jr_text_format(text, ",\"%s\":%s%ld.%02ld", name, *metres < 0 ? "-" : "", cm / 100, cm % 100);
  return true;
}

static bool is_among(const char *word, const char *const *words) {
  while (*words && strcmp(word, *words) != 0) words++;
  return *words != NULL;
}

bool jr_text_event(jr_text *text, const jigsaw_event *event) {
  static const char *const own_types[] = {"alive", "end", "recovered", NULL};
  static const char *const own_fields[] = {"type",      "t",      "source",     "source_seq",
                                           "clock_set", "acting", "numbers_id", NULL};
  if (!event->type || is_among(event->type, own_types)) return false;
  bool fixed = !isnan(event->lat) && !isnan(event->lon) && (event->lat != 0 || event->lon != 0);
  if (fixed && !(add_degrees(text, "lat", event->lat) && add_degrees(text, "lon", event->lon))) {
    return false;
  }
  if (!add_height(text, "agl", event->agl) || !add_height(text, "amsl", event->amsl)) return false;
  if (event->kind) add_field(text, "kind", event->kind, 0);
  if (event->site) add_field(text, "site", event->site, 0);
  if (event->amount || strcmp(event->type, "emit") == 0) {
    add_field(text, "amount", NULL, event->amount);
  }
  if (event->until_ms) add_field(text, "until", NULL, event->until_ms);
  for (size_t i = 0; i < event->field_count; i++) {
    const jigsaw_field *field = &event->fields[i];
    if (!field->name || is_among(field->name, own_fields)) return false;
    add_field(text, field->name, field->text, field->number);
  }
  return true;
}
