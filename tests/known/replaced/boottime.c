/* Preloaded, it adds the seconds in the file SLEPT_FILE to /proc/uptime, as a sleep would. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static double number_in(const char *path) {
  double number = 0;
  FILE *file = fopen(path, "r");
  if (file == NULL || fscanf(file, "%lf", &number) != 1) abort();
  fclose(file);
  return number;
}

int open64(const char *path, int flags, ...) {
  if (strcmp(path, "/proc/uptime") == 0) {
    int file = memfd_create("uptime", 0);
    dprintf(file, "%.2f 0.00\n", number_in(path) + number_in(getenv("SLEPT_FILE")));
    lseek(file, 0, SEEK_SET);
    return file;
  }
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  int (*next)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
  return next(path, flags, mode);
}
