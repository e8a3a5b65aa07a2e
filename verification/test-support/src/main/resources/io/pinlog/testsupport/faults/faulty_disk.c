// Preloaded into a node, injects faults into the calls that the JDK makes for files
// under --data-dir. The test sets them in the file DATA_DIR.faults, which has the layout of Faults.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

typedef struct {
  int64_t free_bytes;     // Reported by statvfs, unless 0.
  int64_t write_errno;    // The error of each write, unless 0.
  int64_t sync_errno;     // The error of each sync, unless 0.
  int64_t sync_delay_ms;  // A change also applies to the syncs in progress.
  int64_t tables_only;    // Limits the faults of writes and syncs to the runs of stores.
} Faults;

enum { DELAY_STEP_MS = 10 };

static volatile Faults *faults;
static char directory[PATH_MAX];

#define CALL_NEXT(function, ...)                                       \
  ({                                                                   \
    static typeof(&function) next;                                     \
    next = next ?: dlsym(RTLD_NEXT, #function);                        \
    next(__VA_ARGS__);                                                 \
  })

__attribute__((constructor)) static void map_faults(int argc, char **argv) {
  for (int index = 0; index + 1 < argc; index++) {
    if (strcmp(argv[index], "--data-dir") == 0) {
      char path[PATH_MAX];
      snprintf(path, sizeof path, "%s.faults", argv[index + 1]);
      int fd = open(path, O_RDWR | O_CREAT, 0600);
      if (ftruncate(fd, sizeof(Faults)) != 0 || !realpath(path, directory)) {
        abort();
      }
      *strrchr(directory, '.') = '\0';
      faults = mmap(NULL, sizeof(Faults), PROT_READ, MAP_SHARED, fd, 0);
      close(fd);
    }
  }
}

static bool is_in_directory(const char *path) {
  size_t length = strlen(directory);
  return strncmp(path, directory, length) == 0 && (path[length] == '/' || path[length] == '\0');
}

static bool is_affected(int fd) {
  char link[64];
  char path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && is_in_directory(path) &&
         (!faults->tables_only || strstr(path, ".run"));
}

static bool inject_write_fault(int fd) {
  int error = faults ? faults->write_errno : 0;
  return error && is_affected(fd) && (errno = error);
}

static bool inject_sync_fault(int fd) {
  if (!faults || !(faults->sync_errno || faults->sync_delay_ms) || !is_affected(fd)) {
    return false;
  }
  for (int64_t elapsed_ms = 0; elapsed_ms < faults->sync_delay_ms; elapsed_ms += DELAY_STEP_MS) {
    usleep(DELAY_STEP_MS * 1000);
  }
  return (errno = faults->sync_errno);
}

ssize_t write(int fd, const void *buffer, size_t count) {
  return inject_write_fault(fd) ? -1 : CALL_NEXT(write, fd, buffer, count);
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
  return inject_write_fault(fd) ? -1 : CALL_NEXT(pwrite, fd, buffer, count, offset);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  return pwrite(fd, buffer, count, offset);
}

int fsync(int fd) { return inject_sync_fault(fd) ? -1 : CALL_NEXT(fsync, fd); }

int fdatasync(int fd) { return inject_sync_fault(fd) ? -1 : CALL_NEXT(fdatasync, fd); }

int statvfs(const char *path, struct statvfs *result) {
  char real_path[PATH_MAX];
  int status = CALL_NEXT(statvfs, path, result);
  int64_t free_bytes = faults ? faults->free_bytes : 0;
  if (status == 0 && free_bytes && realpath(path, real_path) && is_in_directory(real_path)) {
    result->f_bfree = result->f_bavail = free_bytes / result->f_frsize;
  }
  return status;
}

int statvfs64(const char *path, struct statvfs64 *result) {
  return statvfs(path, (struct statvfs *)result);
}
