// Sets the timer of an armed completion queue to the time of that queue's next completion.
#include "stand_in.h"

#include <sys/timerfd.h>

// When the queue pair next needs to be polled.
static uint64_t next_event(struct queue_pair *pair)
{
    for (uint64_t position = pair->completed; position < pair->sent; position++)
        if (is_reported(work_at(pair, position)))
            return work_at(pair, position)->completes_at_ns;
    return pair->sent < pair->posted ? pair->retry_at_ns : NEVER;
}

void schedule_event(struct completion_queue *queue)
{
    if (!queue->is_armed)
        return;
    uint64_t first = NEVER;
    for (struct queue_pair *pair = queue->senders; pair; pair = pair->next_on_queue) {
        uint64_t next = next_event(pair);
        first = next < first ? next : first;
    }
    if (first == NEVER)
        return;
    struct itimerspec once = {.it_value = {first / NS_PER_S, first % NS_PER_S}};
    timerfd_settime(queue->public.channel->fd, TFD_TIMER_ABSTIME, &once, NULL);
    queue->is_armed = false;
}
