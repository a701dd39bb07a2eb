// Delays the packets of NFQUEUE number N by N milliseconds. The arguments are the queue numbers.
#include <arpa/inet.h>
#include <linux/netfilter.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_queue.h>
#include <linux/netlink.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>

#define CAPACITY 262144
static struct { int number; unsigned head, tail, ids[CAPACITY]; long due_ms[CAPACITY]; } queues[16];
static int descriptor;

static long get_time_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void send_message(int type, int queue_number, int attribute_type, const void *data, int length) {
    struct { struct nlmsghdr header; struct nfgenmsg family; struct nlattr attribute; char data[16]; } message = {
        {24 + NLA_ALIGN(length), NFNL_SUBSYS_QUEUE << 8 | type, NLM_F_REQUEST},
        {AF_UNSPEC, NFNETLINK_V0, htons(queue_number)}, {4 + length, attribute_type}};
    memcpy(message.data, data, length);
    send(descriptor, &message, message.header.nlmsg_len, 0);
}

int main(int argument_count, char **arguments) {
    int queue_count = argument_count - 1, buffer_bytes = 64 << 20;
    descriptor = socket(AF_NETLINK, SOCK_RAW, NETLINK_NETFILTER);
    setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
    for (int index = 0; index < queue_count; index++) {
        int number = queues[index].number = atoi(arguments[index + 1]);
        struct nfqnl_msg_config_cmd command = {NFQNL_CFG_CMD_BIND, 0, htons(AF_INET)};
        struct nfqnl_msg_config_params parameters = {0, NFQNL_COPY_META};
        unsigned max_length = htonl(CAPACITY - 1);
        send_message(NFQNL_MSG_CONFIG, number, NFQA_CFG_CMD, &command, sizeof command);
        send_message(NFQNL_MSG_CONFIG, number, NFQA_CFG_PARAMS, &parameters, sizeof parameters);
        send_message(NFQNL_MSG_CONFIG, number, NFQA_CFG_QUEUE_MAXLEN, &max_length, sizeof max_length);
    }
    for (;;) {
        unsigned buffer[1024];
        poll(&(struct pollfd){descriptor, POLLIN}, 1, 1);
        while (recv(descriptor, buffer, sizeof buffer, MSG_DONTWAIT) > 0) {
            if (((struct nlmsghdr *)buffer)->nlmsg_type != (NFNL_SUBSYS_QUEUE << 8 | NFQNL_MSG_PACKET)) continue;
            for (int index = 0; index < queue_count; index++) {
                if (queues[index].number != ntohs(((struct nfgenmsg *)&buffer[4])->res_id)) continue;
                unsigned slot = queues[index].tail++ % CAPACITY;
                queues[index].ids[slot] = buffer[6];  // NFQA_PACKET_HDR is the first attribute.
                queues[index].due_ms[slot] = get_time_ms() + queues[index].number;
            }
        }
        for (int index = 0; index < queue_count; index++) {
            typeof(&queues[0]) queue = &queues[index];
            while (queue->head != queue->tail && queue->due_ms[queue->head % CAPACITY] <= get_time_ms()) {
                struct nfqnl_msg_verdict_hdr verdict = {htonl(NF_ACCEPT), queue->ids[queue->head++ % CAPACITY]};
                send_message(NFQNL_MSG_VERDICT, queue->number, NFQA_VERDICT_HDR, &verdict, sizeof verdict);
            }
        }
    }
}
