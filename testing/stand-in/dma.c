// Touches a peer's memory, but only while the peer's queue pair accepts our packets.
//
// The requester's own thread executes each verb. That thread could be stopped between checking
// the queue pair and touching the memory, and wake long after the peer revoked the queue pair. No
// NIC lets such a write through, and the fault tests stop processes all the time. So the check and
// the access are one restartable sequence (see rseq(2)): if the thread loses its processor
// anywhere between the two, the kernel sends it back to the check.
#include "stand_in.h"

#include <stdio.h>
#include <sys/rseq.h>
#include <unistd.h>

#ifndef __x86_64__
#error "the stand-in has its restartable sequence only for x86-64"
#endif

static uint64_t *current_sequence(void)
{
    char *area = (char *)__builtin_thread_pointer() + __rseq_offset;
    return (uint64_t *)(area + offsetof(struct rseq, rseq_cs));
}

// The assembly that runs one instruction if the guard holds, and then sets `is_done`. A `rep`
// instruction that is interrupted goes on from its registers, so no word is copied twice.
#define GUARDED(instruction)                                                                       \
    ".pushsection .data.rel.ro, \"aw\"\n"                                                          \
    ".balign 32\n"                                                                                 \
    "3: .long 0, 0\n" /* struct rseq_cs: version, flags, start, length, where to restart */        \
    "   .quad 1f, 2f - 1f, 4f\n"                                                                   \
    ".popsection\n"                                                                                \
    "   jmp 4f\n"                                                                                  \
    "   .long %c[signature]\n"                                                                     \
    "4: leaq 3b(%%rip), %%r11\n"                                                                   \
    "   movq %%r11, (%[sequence])\n"                                                               \
    "1: cmpq %[connection], %[connection_now]\n"                                                   \
    "   jne 5f\n"                                                                                  \
    "   cmpl %[holder], %[holder_now]\n"                                                           \
    "   jne 5f\n" instruction "\n"                                                                 \
    "2: movb $1, %[is_done]\n"                                                                     \
    "5:\n"

#define GUARD_INPUTS(guard)                                                                        \
    [sequence] "r"(current_sequence()), [signature] "i"(RSEQ_SIG),                                 \
        [connection] "r"((guard)->connection),                                                     \
        [connection_now] "m"((guard)->responder->connection), [holder] "r"((guard)->power_holder), \
        [holder_now] "m"(*(guard)->power)

static bool copy_bytes(const struct guard *guard, char *to, const char *from, size_t count)
{
    bool is_done = !count;
    if (count)
        __asm__ volatile(GUARDED("rep movsb")
                         : [is_done] "+m"(is_done), "+&D"(to), "+&S"(from), "+&c"(count)
                         : GUARD_INPUTS(guard)
                         : "r11", "cc", "memory");
    return is_done;
}

static bool copy_words(const struct guard *guard, char *to, const char *from, size_t count)
{
    bool is_done = !count;
    if (count)
        __asm__ volatile(GUARDED("rep movsq")
                         : [is_done] "+m"(is_done), "+&D"(to), "+&S"(from), "+&c"(count)
                         : GUARD_INPUTS(guard)
                         : "r11", "cc", "memory");
    return is_done;
}

// The peer's aligned words are copied whole, so that none of them tears.
bool dma_copy(const struct guard *guard, void *to, const void *from, size_t length, bool to_peer)
{
    size_t head = -(uintptr_t)(to_peer ? to : from) % 8;
    head = head < length ? head : length;
    size_t words = (length - head) / 8, tail_at = head + 8 * words;
    bool is_done = copy_bytes(guard, to, from, head) &&
                   copy_words(guard, to + head, from + head, words) &&
                   copy_bytes(guard, to + tail_at, from + tail_at, length - tail_at);
    // A later READ must not overtake a WRITE, as a load may overtake a store.
    if (to_peer)
        atomic_thread_fence(memory_order_seq_cst);
    return is_done;
}

bool dma_compare_and_swap(const struct guard *guard, uint64_t *word, uint64_t *value, uint64_t swap)
{
    bool is_done = false;
    __asm__ volatile(GUARDED("lock cmpxchgq %[swap], %[word]")
                     : [is_done] "+m"(is_done), [word] "+m"(*word), "+&a"(*value)
                     : [swap] "r"(swap), GUARD_INPUTS(guard)
                     : "r11", "cc", "memory");
    return is_done;
}

bool dma_fetch_and_add(const struct guard *guard, uint64_t *word, uint64_t *value)
{
    bool is_done = false;
    __asm__ volatile(GUARDED("lock xaddq %[value], %[word]")
                     : [is_done] "+m"(is_done), [word] "+m"(*word), [value] "+&r"(*value)
                     : GUARD_INPUTS(guard)
                     : "r11", "cc", "memory");
    return is_done;
}

static _Thread_local pid_t this_thread;

static void forget_thread(void)
{
    this_thread = 0;
}

__attribute__((constructor)) static void prepare(void)
{
    pthread_atfork(NULL, NULL, forget_thread);
    if (!__rseq_size)
        fputs("stand-in: without rseq, a stopped process's verb may outlive its revocation\n", stderr);
}

void dma_begin(struct responder *responder)
{
    responder->executor = this_thread = this_thread ?: gettid();
}

void dma_end(struct responder *responder)
{
    atomic_store_explicit(&responder->executor, 0, memory_order_release);
}

static bool may_be_on_a_processor(pid_t thread)
{
    char path[64], state = 0;
    snprintf(path, sizeof path, "/proc/%d/stat", thread);
    FILE *status = fopen(path, "re");
    if (!status)
        return false;
    bool is_known = fscanf(status, "%*d (%*[^)]) %c", &state) == 1;
    fclose(status);
    return is_known && (state == 'R' || state == 'D');
}

// A thread that is stopped or dead needs no waiting for, since it would check the guard again.
void dma_stop(struct responder *responder)
{
    responder->connection = 0;
    for (pid_t thread; (thread = responder->executor) && may_be_on_a_processor(thread);)
        sleep_until(now_ns() + 20 * NS_PER_US);
}
