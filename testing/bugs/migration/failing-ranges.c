// Preloaded into a node. While the file that DISK_FAILS names exists, the blocks under new range files are bad.
// As on Linux, a direct write reports that itself, and a cached one at its sync.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int is_bad(int fd, const char *part) {
  char link[64], path[4096] = {0};
  if (access(getenv("DISK_FAILS"), F_OK)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

static int write_fails(int fd) { return (fcntl(fd, F_GETFL) & O_DIRECT) && is_bad(fd, "/ranges/"); }
static int fail(void) { return errno = EIO, -1; }

ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) { return write_fails(fd) ? fail() : syscall(SYS_pwrite64, fd, from, count, at); }
ssize_t writev(int fd, const struct iovec *parts, int count) { return write_fails(fd) ? fail() : syscall(SYS_writev, fd, parts, count); }
int fsync(int fd) { return is_bad(fd, "/ranges/draft") ? fail() : syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return is_bad(fd, "/ranges/draft") ? fail() : syscall(SYS_fdatasync, fd); }
