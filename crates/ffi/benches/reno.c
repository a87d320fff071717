// Preloaded into Valkey, so that it listens with the congestion control that a node chooses on loopback.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/syscall.h>
#include <unistd.h>

int listen(int socket, int backlog) {
    setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
    return syscall(SYS_listen, socket, backlog);
}
