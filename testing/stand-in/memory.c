// Protection domains and registered memory, and how a requester maps a peer's memory.
//
// Memory that grants remote access must be a shared mapping of a file that the process has open.
// A requester opens that file through /proc and maps it too.
#include "stand_in.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#define REMOTE_ACCESS (IBV_ACCESS_REMOTE_READ | IBV_ACCESS_REMOTE_WRITE | IBV_ACCESS_REMOTE_ATOMIC)

enum { PAGE = 4096 };

static void *fail(int error)
{
    errno = error;
    return NULL;
}

EXPORTED struct ibv_pd *ibv_alloc_pd(struct ibv_context *context)
{
    struct device *device = device_of(context);
    int error = call_firmware(device);
    struct ibv_pd *domain = error ? fail(error) : malloc(sizeof *domain);
    if (!domain)
        return NULL;
    pthread_mutex_lock(&device->lock);
    *domain = (struct ibv_pd){.context = context, .handle = ++device->domains};
    pthread_mutex_unlock(&device->lock);
    return domain;
}

EXPORTED int ibv_dealloc_pd(struct ibv_pd *domain)
{
    int error = call_firmware(device_of(domain->context));
    if (!error)
        free(domain);
    return error;
}

static int open_descriptor_of(pid_t pid, int fd)
{
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/fd/%d", pid, fd);
    return open(path, O_RDWR | O_CLOEXEC);
}

// Opens once more the file that this process has open with this identity, or returns -1.
static int reopen(dev_t file_system, ino_t inode)
{
    DIR *descriptors = opendir("/proc/self/fd");
    int copy = -1;
    for (struct dirent *entry; descriptors && copy < 0 && (entry = readdir(descriptors));) {
        struct stat file;
        int fd = atoi(entry->d_name);
        if (!fstat(fd, &file) && file.st_dev == file_system && file.st_ino == inode)
            copy = open_descriptor_of(getpid(), fd);
    }
    if (descriptors)
        closedir(descriptors);
    return copy;
}

// Fills in where peers find the registration's memory. Returns whether they can.
static bool find_file(struct registration *registration)
{
    FILE *maps = fopen("/proc/self/maps", "re");
    uint64_t from, to, offset, inode;
    unsigned major, minor;
    char mode[5];
    const char *line = "%" SCNx64 "-%" SCNx64 " %4s %" SCNx64 " %x:%x %" SCNu64 "%*[^\n]";
    while (maps && fscanf(maps, line, &from, &to, mode, &offset, &major, &minor, &inode) == 7) {
        uint64_t start = registration->address;
        if (from <= start && start + registration->length <= to && mode[3] == 's') {
            registration->pid = getpid();
            registration->fd = reopen(makedev(major, minor), inode);
            registration->inode = inode;
            registration->offset = offset + (start - from);
            break;
        }
    }
    if (maps)
        fclose(maps);
    if (registration->fd < 0)
        fputs("stand-in: remote access needs a shared mapping of an open file\n", stderr);
    return registration->fd >= 0;
}

// Pinning faults every page in. The limit on locked memory is not modelled.
static int pin(uint64_t address, uint64_t length, unsigned access)
{
    int advice = access & IBV_ACCESS_LOCAL_WRITE ? MADV_POPULATE_WRITE : MADV_POPULATE_READ;
    uint64_t slack = address % PAGE;
    return madvise((void *)(address - slack), length + slack, advice) ? EFAULT : 0;
}

// Enters the registration in the device's table. Returns its key, or zero if the table is full.
static uint32_t enter(struct device *device, const struct registration *registration)
{
    struct shared_device *shared = device->shared;
    uint32_t index = 0, key = 0;
    pthread_mutex_lock(&device->lock);
    while (index < REGISTRATIONS_MAX && shared->registrations[index].key)
        index++;
    if (index < REGISTRATIONS_MAX) {
        key = (random_bits() | 1) * REGISTRATIONS_MAX + index;
        shared->registrations[index] = *registration;
        shared->registrations[index].key = key;
        if (index == shared->registrations_used)
            shared->registrations_used++;
    }
    pthread_mutex_unlock(&device->lock);
    return key;
}

EXPORTED struct ibv_mr *ibv_reg_mr(struct ibv_pd *domain, void *start, size_t length, int access)
{
    struct device *device = device_of(domain->context);
    bool is_written = access & (IBV_ACCESS_REMOTE_WRITE | IBV_ACCESS_REMOTE_ATOMIC);
    if (!length || (is_written && !(access & IBV_ACCESS_LOCAL_WRITE)))
        return fail(EINVAL);
    struct registration registration = {
        .domain = domain->handle,
        .access = access,
        .address = (uintptr_t)start,
        .length = length,
        .fd = -1,
    };
    int error = access & IBV_ACCESS_ON_DEMAND ? 0 : pin(registration.address, length, access);
    error = error ?: call_firmware(device);
    if (!error && access & REMOTE_ACCESS)
        error = find_file(&registration) ? power_on(device) : EOPNOTSUPP;
    struct ibv_mr *memory = error ? NULL : malloc(sizeof *memory);
    uint32_t key = memory ? enter(device, &registration) : 0;
    if (!key) {
        free(memory);
        close(registration.fd);
        return fail(error ?: ENOMEM);
    }
    *memory = (struct ibv_mr){domain->context, domain, start, length, .lkey = key, .rkey = key};
    return memory;
}

// The header calls this in place of ibv_reg_mr when the access flags are not a constant.
EXPORTED struct ibv_mr *ibv_reg_mr_iova2(struct ibv_pd *domain, void *start, size_t length,
                                         uint64_t remote_start, unsigned access)
{
    return remote_start == (uintptr_t)start ? ibv_reg_mr(domain, start, length, access)
                                            : fail(EOPNOTSUPP);
}

EXPORTED int ibv_dereg_mr(struct ibv_mr *memory)
{
    struct device *device = device_of(memory->context);
    int error = call_firmware(device);
    struct registration *entry = &device->shared->registrations[memory->lkey % REGISTRATIONS_MAX];
    int fd = entry->fd;
    entry->key = 0;
    close(fd);
    if (!error)
        free(memory);
    return error;
}

struct registration *find_registration(struct shared_device *shared, uint32_t key, uint32_t domain,
                                       uint64_t address, uint64_t length, uint32_t access)
{
    struct registration *entry = &shared->registrations[key % REGISTRATIONS_MAX];
    if (!key || entry->key != key || entry->domain != domain || (entry->access & access) != access)
        return NULL;
    uint64_t offset = address - entry->address;
    return offset <= entry->length && length <= entry->length - offset ? entry : NULL;
}

// A file's first bytes, mapped. All queue pairs of the process share it, and so its page tables.
struct mapping {
    struct mapping *next;
    dev_t file_system;
    ino_t inode;
    size_t length;
    char *start;
    unsigned users;
};

static struct mapping *mappings;
static pthread_mutex_t mappings_lock = PTHREAD_MUTEX_INITIALIZER;

// Maps in the pages that the file has, so that verbs do not pay for this process's page faults.
static void prefault(const struct mapping *mapping, int fd)
{
    off_t from, to = 0;
    while ((from = lseek(fd, to, SEEK_DATA)) >= 0 && (to = lseek(fd, from, SEEK_HOLE)) > from)
        madvise(mapping->start + from, to - from, MADV_POPULATE_WRITE);
}

static struct mapping *map(int fd, const struct stat *file)
{
    struct mapping *mapping = mappings;
    while (mapping && (mapping->file_system != file->st_dev || mapping->inode != file->st_ino ||
                       mapping->length != (size_t)file->st_size))
        mapping = mapping->next;
    if (mapping)
        return mapping;
    char *start = mmap(NULL, file->st_size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (start == MAP_FAILED)
        return NULL;
    if (!(mapping = malloc(sizeof *mapping))) {
        munmap(start, file->st_size);
        return NULL;
    }
    *mapping = (struct mapping){mappings, file->st_dev, file->st_ino, file->st_size, start, 0};
    if (model.prefaults)
        prefault(mapping, fd);
    return mappings = mapping;
}

static void *map_registration(void *argument)
{
    const struct registration *registration = argument;
    int fd = open_descriptor_of(registration->pid, registration->fd);
    if (fd < 0)
        return NULL;
    struct stat file;
    struct mapping *mapping = NULL;
    if (!fstat(fd, &file) && file.st_ino == registration->inode) {
        pthread_mutex_lock(&mappings_lock);
        if ((mapping = map(fd, &file)))
            mapping->users++;
        pthread_mutex_unlock(&mappings_lock);
    }
    close(fd);
    return mapping;
}

bool open_window(struct window *window, const struct registration *registration)
{
    struct mapping *mapping = despite_file_limit(map_registration, (void *)registration);
    if (mapping)
        *window = (struct window){registration->key, mapping->start + registration->offset, mapping};
    return mapping;
}

void close_window(struct window *window)
{
    struct mapping *mapping = window->mapping;
    *window = (struct window){0};
    if (!mapping)
        return;
    pthread_mutex_lock(&mappings_lock);
    bool is_unused = --mapping->users == 0;
    if (is_unused) {
        struct mapping **link = &mappings;
        while (*link != mapping)
            link = &(*link)->next;
        *link = mapping->next;
    }
    pthread_mutex_unlock(&mappings_lock);
    if (is_unused) {
        munmap(mapping->start, mapping->length);
        free(mapping);
    }
}
