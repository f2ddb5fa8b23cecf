// An intrusion prevention system in a few lines: it takes packets from netfilter's queue 0, and drops those
// that hold the word ATTACK. With --merged, it takes merged frames whole.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <string.h>

static int inspect(struct nfq_q_handle* queue, struct nfgenmsg* header, struct nfq_data* data,
                   void* context) {
  unsigned char* packet = NULL;
  const int size = nfq_get_payload(data, &packet);
  const int verdict = size > 0 && memmem(packet, size, "ATTACK", 6) != NULL ? NF_DROP : NF_ACCEPT;
  return nfq_set_verdict(queue, ntohl(nfq_get_msg_packet_hdr(data)->packet_id), verdict, 0, NULL);
}

int main(int count, char** arguments) {
  struct nfq_handle* library = nfq_open();
  struct nfq_q_handle* queue = library == NULL ? NULL : nfq_create_queue(library, 0, inspect, NULL);
  if (queue == NULL || nfq_set_mode(queue, NFQNL_COPY_PACKET, 0xffff) < 0) return 1;
  const int merged = count > 1 && strcmp(arguments[1], "--merged") == 0;
  if (merged && nfq_set_queue_flags(queue, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO) < 0) return 1;
  nfnl_rcvbufsiz(nfq_nfnlh(library), 8 << 20);
  static char message[80000];
  while (1) {
    const ssize_t size = recv(nfq_fd(library), message, sizeof message, 0);
    if (size > 0) nfq_handle_packet(library, message, size);
  }
}
