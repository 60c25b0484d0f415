// Preloaded, it moves the clock by which a process checks certificates by $DAYS.
#include <stdlib.h>
#include <time.h>

time_t time(time_t* result) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  now.tv_sec += strtol(getenv("DAYS"), NULL, 10) * 86400;
  if (result) *result = now.tv_sec;
  return now.tv_sec;
}
