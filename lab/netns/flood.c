// Sends datagrams of 64 bytes to the lab's server as fast as they arrive, and prints their rate as JSON.
// `queued` is the share of them that had over half of the window ahead, as behind a function that is the
// bottleneck. Usage: flood SECONDS CLIENT_NAMESPACE CLIENT_CORE SERVER_NAMESPACE SERVER_CORE
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

// With no more than kWindow on their way, no queue overflows.
enum { kBatch = 32, kWindow = 768 };

struct Batch {
  long data[kBatch][8];
  struct iovec parts[kBatch];
  struct mmsghdr messages[kBatch];
};

static _Atomic long newest, arrived;
static int receiver;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void prepare(struct Batch* batch) {
  for (int i = 0; i < kBatch; ++i) {
    batch->parts[i] = (struct iovec){batch->data[i], sizeof batch->data[i]};
    batch->messages[i].msg_hdr = (struct msghdr){.msg_iov = &batch->parts[i], .msg_iovlen = 1};
  }
}

static int move_and_open(const char* space, const char* core) {
  cpu_set_t cores = {};
  CPU_SET(atoi(core), &cores);
  if (sched_setaffinity(0, sizeof cores, &cores) || setns(open(space, O_RDONLY), CLONE_NEWNET))
    err(1, "%s", space);
  return socket(AF_INET, SOCK_DGRAM, 0);
}

// It naps and never waits, so that no packet pays for a wake-up.
static void* receive(void* unused) {
  struct Batch batch = {};
  for (prepare(&batch);;) {
    const int count = recvmmsg(receiver, batch.messages, kBatch, MSG_DONTWAIT, NULL);
    if (count > 0) {
      arrived += count;
      newest = batch.data[count - 1][0];
    }
    if (count < kBatch) usleep(100);
  }
}

int main(int count, char** arguments) {
  if (count != 6) errx(2, "it takes five arguments");
  const struct sockaddr_in to = {AF_INET, htons(5201), {inet_addr("198.51.100.2")}};
  const int room = 8 << 20;
  receiver = move_and_open(arguments[4], arguments[5]);
  setsockopt(receiver, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  if (bind(receiver, (const void*)&to, sizeof to)) err(1, "bind");
  pthread_t thread;
  pthread_create(&thread, NULL, receive, NULL);
  const int sender = move_and_open(arguments[2], arguments[3]);
  if (connect(sender, (const void*)&to, sizeof to)) err(1, "connect");

  struct Batch batch = {};
  prepare(&batch);
  long sent = 0, queued = 0;
  const double seconds = atof(arguments[1]), end = now() + seconds;
  for (double last = now(); now() < end;) {
    if (sent - newest > kWindow && now() < last + 0.2) {
      usleep(50);
      continue;
    }
    if (sent - newest > kWindow / 2) queued += kBatch;
    for (int i = 0; i < kBatch; ++i) batch.data[i][0] = ++sent;
    sendmmsg(sender, batch.messages, kBatch, 0);
    last = now();
  }
  usleep(50000);
  printf("{\"rate\":%.0f,\"lost\":%ld,\"queued\":%.2f}\n", arrived / seconds, sent - arrived,
         1.0 * queued / sent);
}
