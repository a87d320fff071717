// Opening, querying and resetting a device.
//
// Each call of ibv_open_device makes a new device with an address of its own, because the
// processes on this machine stand for separate machines.
#include "stand_in.h"

#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <semaphore.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

enum { UNICAST_LIDS = 0xbfff, GIDS = 2 };

// A GID is a prefix, the index in the port's table, and the LID. Only index 0 resolves.
enum { GID_INDEX_AT = 13, GID_LID_AT = 14 };
static const uint8_t GID_PREFIX[GID_INDEX_AT] = {0xfd, 0x6b, 0x65, 0x65, 0x6c};

// The second device's GID is its IPv4 address behind this prefix, as on RoCE. That leaves no room
// for the LID, so its port reports one.
static const uint8_t IPV4_PREFIX[12] = {[10] = 0xff, 0xff};

static struct ibv_device devices[] = {
    {.name = "stand_in0", .node_type = IBV_NODE_CA, .transport_type = IBV_TRANSPORT_IB},
    {.name = "stand_in1", .node_type = IBV_NODE_CA, .transport_type = IBV_TRANSPORT_IB},
};

// This process's devices by LID, for the signal handler.
static _Atomic(struct device *) open_devices[UNICAST_LIDS + 1];
static _Atomic int handlers_running;
static _Atomic bool is_loss_requested;

static void on_reset_signal(int signal)
{
    (void)signal;
    int saved_errno = errno;
    handlers_running++;
    for (int lid = 1; lid <= UNICAST_LIDS; lid++) {
        struct device *device = open_devices[lid];
        if (!device || atomic_exchange(&device->is_reset, true))
            continue;
        for (uint32_t index = 0; index < device->shared->responders_used; index++)
            device->shared->responders[index].connection = 0;
        eventfd_write(device->context.async_fd, 1);
    }
    handlers_running--;
    errno = saved_errno;
}

static void on_loss_signal(int signal)
{
    (void)signal;
    is_loss_requested = true;
}

bool take_requested_loss(void)
{
    return is_loss_requested && atomic_exchange(&is_loss_requested, false);
}

// The signals are real-time ones, which programs seldom use for themselves.
static void handle_signals(void)
{
    struct sigaction reset = {.sa_handler = on_reset_signal, .sa_flags = SA_RESTART};
    struct sigaction loss = {.sa_handler = on_loss_signal, .sa_flags = SA_RESTART};
    sigaction(SIGRTMAX, &reset, NULL);
    sigaction(SIGRTMAX - 1, &loss, NULL);
}

int call_firmware(struct device *device)
{
    pthread_mutex_lock(&device->lock);
    uint64_t *slot = device->firmware_free_at_ns;
    for (int other = 1; other < FIRMWARE_SLOTS; other++)
        if (device->firmware_free_at_ns[other] < *slot)
            slot = &device->firmware_free_at_ns[other];
    uint64_t now = now_ns();
    uint64_t done = *slot = (*slot > now ? *slot : now) + model.firmware_ns;
    pthread_mutex_unlock(&device->lock);
    sleep_until(done);
    return device->is_reset ? EIO : 0;
}

static void path_of(uint16_t lid, char path[PATH_MAX])
{
    snprintf(path, PATH_MAX, "%s/device-%u", model.directory, lid);
}

static struct shared_device *map_file(uint16_t lid, int flags)
{
    char path[PATH_MAX];
    path_of(lid, path);
    int fd = open(path, O_RDWR | O_CLOEXEC | flags, 0600);
    if (fd < 0)
        return NULL;
    size_t size = sizeof(struct shared_device);
    void *shared = ftruncate(fd, size) ? MAP_FAILED
                                       : mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
    return shared == MAP_FAILED ? NULL : shared;
}

struct errand {
    void *(*function)(void *);
    void *argument;
};

static void *run_errand(void *argument)
{
    struct errand *errand = argument;
    return close_range(0, ~0u, CLOSE_RANGE_UNSHARE) ? NULL : errand->function(errand->argument);
}

void *despite_file_limit(void *(*function)(void *), void *argument)
{
    errno = 0;
    void *result = function(argument);
    struct errand errand = {function, argument};
    pthread_t thread;
    if (!result && errno == EMFILE && !pthread_create(&thread, NULL, run_errand, &errand))
        pthread_join(thread, &result);
    return result;
}

static void *map_peer(void *lid)
{
    return map_file(*(uint16_t *)lid, 0);
}

struct shared_device *map_device(uint16_t lid)
{
    return despite_file_limit(map_peer, &lid);
}

void unmap_device(struct shared_device *shared)
{
    if (shared)
        munmap(shared, sizeof *shared);
}

struct power_switch {
    pthread_mutex_t *power;
    sem_t is_on;
};

static void unlock(void *mutex)
{
    pthread_mutex_unlock(mutex);
}

static void *hold_power(void *argument)
{
    struct power_switch *power_switch = argument;
    pthread_mutex_lock(power_switch->power);
    pthread_cleanup_push(unlock, power_switch->power);
    sem_post(&power_switch->is_on);
    for (;;)
        pause();
    pthread_cleanup_pop(true);
    return NULL;
}

int power_on(struct device *device)
{
    int error = 0;
    pthread_mutex_lock(&device->lock);
    if (!device->is_powered) {
        pthread_mutexattr_t robust;
        pthread_mutexattr_init(&robust);
        pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
        pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
        pthread_mutex_init(&device->shared->power, &robust);
        struct power_switch power_switch = {.power = &device->shared->power};
        sem_init(&power_switch.is_on, false, 0);
        error = pthread_create(&device->power_thread, NULL, hold_power, &power_switch);
        while (!error && sem_wait(&power_switch.is_on)) {
        }
        device->is_powered = !error;
    }
    pthread_mutex_unlock(&device->lock);
    return error;
}

static bool is_second_present(void)
{
    if (!model.second_address)
        return false;
    char path[PATH_MAX];
    snprintf(path, PATH_MAX, "%s/away", model.directory);
    return access(path, F_OK);
}

EXPORTED struct ibv_device **ibv_get_device_list(int *count)
{
    static struct ibv_device *lists[][3] = {{NULL}, {devices}, {devices, devices + 1}};
    int present = model.directory ? 1 + is_second_present() : 0;
    if (!present)
        fputs("stand-in: there is no device; run this program under scripts/stand-in\n", stderr);
    if (count)
        *count = present;
    return lists[present];
}

EXPORTED void ibv_free_device_list(struct ibv_device **list)
{
    (void)list;
}

EXPORTED const char *ibv_get_device_name(struct ibv_device *device)
{
    return device->name;
}

EXPORTED struct ibv_context *ibv_open_device(struct ibv_device *listed)
{
    static pthread_once_t once = PTHREAD_ONCE_INIT;
    pthread_once(&once, handle_signals);
    struct device *device = calloc(1, sizeof *device);
    if (!device)
        return NULL;
    device->context = (struct ibv_context){
        .device = listed,
        .ops = {.post_send = post_send, .poll_cq = poll_cq, .req_notify_cq = req_notify_cq},
        .cmd_fd = -1,
        .async_fd = eventfd(0, EFD_CLOEXEC),
        .num_comp_vectors = 1,
    };
    device->is_second = listed != devices;
    // A killed process leaves its file behind, so its address is not given out again.
    uint32_t start = random_bits() % UNICAST_LIDS;
    for (uint32_t step = 0; step < UNICAST_LIDS && device->context.async_fd >= 0; step++) {
        device->lid = 1 + (start + step) % UNICAST_LIDS;
        device->shared = map_file(device->lid, O_CREAT | O_EXCL);
        if (device->shared || errno != EEXIST)
            break;
    }
    if (!device->shared) {
        int error = errno;
        close(device->context.async_fd);
        free(device);
        errno = error;
        return NULL;
    }
    pthread_mutex_init(&device->lock, NULL);
    open_devices[device->lid] = device;
    call_firmware(device);
    return &device->context;
}

EXPORTED int ibv_close_device(struct ibv_context *context)
{
    struct device *device = device_of(context);
    open_devices[device->lid] = NULL;
    while (handlers_running)
        sched_yield();
    if (device->is_powered) {
        pthread_cancel(device->power_thread);
        pthread_join(device->power_thread, NULL);
    }
    char path[PATH_MAX];
    path_of(device->lid, path);
    unlink(path);
    unmap_device(device->shared);
    close(context->async_fd);
    free(device);
    return 0;
}

EXPORTED int ibv_get_async_event(struct ibv_context *context, struct ibv_async_event *event)
{
    eventfd_t resets;
    if (eventfd_read(context->async_fd, &resets))
        return -1;
    *event = (struct ibv_async_event){.event_type = IBV_EVENT_DEVICE_FATAL};
    return 0;
}

EXPORTED void ibv_ack_async_event(struct ibv_async_event *event)
{
    (void)event;
}

EXPORTED int ibv_query_device(struct ibv_context *context, struct ibv_device_attr *limits)
{
    *limits = (struct ibv_device_attr){
        .fw_ver = "stand-in",
        .max_mr_size = UINT64_MAX,
        .max_qp = model.queue_pairs,
        .max_qp_wr = QUEUE_DEPTH_MAX,
        .max_sge = SCATTER_MAX,
        .max_sge_rd = SCATTER_MAX,
        .max_cqe = INT_MAX,
        .max_mr = REGISTRATIONS_MAX,
        .max_qp_rd_atom = READS_MAX,
        .max_qp_init_rd_atom = READS_MAX,
        .atomic_cap = IBV_ATOMIC_HCA,
        .max_pkeys = PARTITIONS,
        .phys_port_cnt = 1,
    };
    return call_firmware(device_of(context));
}

// The header's wrapper has zeroed a whole ibv_port_attr, and passes it under an older type.
EXPORTED int ibv_query_port(struct ibv_context *context, uint8_t number,
                            struct _compat_ibv_port_attr *older)
{
    if (number != 1)
        return EINVAL;
    struct ibv_port_attr *port = (struct ibv_port_attr *)older;
    port->state = IBV_PORT_ACTIVE;
    port->max_mtu = port->active_mtu = IBV_MTU_4096;
    port->gid_tbl_len = GIDS;
    port->pkey_tbl_len = PARTITIONS;
    port->max_msg_sz = 1 << 30;
    port->lid = model.is_infiniband || device_of(context)->is_second ? device_of(context)->lid : 0;
    port->link_layer = model.is_infiniband ? IBV_LINK_LAYER_INFINIBAND : IBV_LINK_LAYER_ETHERNET;
    port->flags = model.needs_global_route ? IBV_QPF_GRH_REQUIRED : 0;
    return call_firmware(device_of(context));
}

EXPORTED ssize_t _ibv_query_gid_table(struct ibv_context *context, struct ibv_gid_entry *entries,
                                      size_t capacity, uint32_t flags, size_t entry_size)
{
    if (capacity < GIDS || flags || entry_size != sizeof *entries)
        return -EINVAL;
    struct device *device = device_of(context);
    for (uint32_t index = 0; index < GIDS; index++) {
        entries[index] = (struct ibv_gid_entry){
            .gid_index = index,
            .port_num = 1,
            .gid_type = model.is_infiniband ? IBV_GID_TYPE_IB : IBV_GID_TYPE_ROCE_V2,
        };
        uint8_t *gid = entries[index].gid.raw;
        memcpy(gid, GID_PREFIX, sizeof GID_PREFIX);
        gid[GID_INDEX_AT] = index;
        gid[GID_LID_AT] = device->lid >> 8;
        gid[GID_LID_AT + 1] = device->lid;
    }
    if (device->is_second) {
        memcpy(entries->gid.raw, IPV4_PREFIX, sizeof IPV4_PREFIX);
        inet_pton(AF_INET, model.second_address, entries->gid.raw + sizeof IPV4_PREFIX);
    }
    return device->is_reset ? -EIO : GIDS;
}

uint16_t resolve(const struct device *device, const struct ibv_ah_attr *path)
{
    const union ibv_gid *gid = &path->grh.dgid;
    if (device->is_second)
        return memcmp(gid->raw, IPV4_PREFIX, sizeof IPV4_PREFIX) ? 0 : path->dlid;
    if (memcmp(gid->raw, GID_PREFIX, sizeof GID_PREFIX) || gid->raw[GID_INDEX_AT])
        return 0;
    return gid->raw[GID_LID_AT] << 8 | gid->raw[GID_LID_AT + 1];
}
