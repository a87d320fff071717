// Keelring: borrow 4 KiB pages from a pool of remote memory.
//
// Any thread may make any call. A call that fails says why in keelring_last_error(), and changes
// nothing unless its description says so.
//
// A null pointer is an error, except for an array of no elements. Other pointers must be valid for
// the length given, and a client must not be used once keelring_close() has been called on it.
// Page handles are plain values, and may be anything: they are checked.
//
// A struct that begins with `size` may grow in later versions. Set `size` to its sizeof first.

#ifndef KEELRING_H
#define KEELRING_H

// Generated from crates/ffi by `UPDATE_HEADER=1 cargo test -p keelring-ffi header`.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// The size of a page in bytes.
#define KEELRING_PAGE_SIZE 4096

// The longest key of a parcel, in bytes.
#define KEELRING_KEY_MAX 64

// What keelring_next_drain() gives if no drain has begun.
#define KEELRING_NO_SERVER 4294967295

// How a call ended. Later versions may add codes.
typedef enum keelring_status {
  // It succeeded.
  KEELRING_OK = 0,
  // Every server answered, and none has a free page.
  KEELRING_EMPTY = 1,
  // The call could not finish in time, or the wardens had no majority. Trying again may work.
  KEELRING_BUSY = 2,
  // A server that matters is unreachable. Trying again may work.
  KEELRING_UNREACHABLE = 3,
  // Some pages are free, but fewer than keelring_grab_exact() asked for.
  KEELRING_TOO_FEW = 4,
  // A lease was lost, and its pages with it. Forget their handles. The client rejoins by itself.
  KEELRING_LEASE_LOST = 5,
  // The page's client has closed, and gave the page back.
  KEELRING_CLOSED = 6,
  // A server answers but cannot be used: for example, the key is wrong or it is not formatted.
  KEELRING_UNUSABLE = 7,
  // The handle was already returned, is made up, or belongs to another client.
  KEELRING_BAD_HANDLE = 8,
  // Another thread is in a call on this page, and one of the two calls is a return.
  KEELRING_IN_USE = 9,
  // A pointer is null, a number is out of range, or the pool file is wrong.
  KEELRING_INVALID = 10,
  // This machine refused something, such as a file, a thread or memory.
  KEELRING_SYSTEM = 11,
  // A bug in the library. Close the client, and please report the message.
  KEELRING_INTERNAL = 12,
  // The client, or the page's client, was opened by the process that this one was forked from.
  // It stays that process's. Connect a new one.
  KEELRING_FORKED = 13,
  // A write found no memory behind its page, because the server's file system is full.
  KEELRING_NO_SPACE = 14,
  // The call would take the client, or the group, beyond the limit that an operator has set.
  KEELRING_OVER_LIMIT = 15,
  // An operator has evicted the client. Its pages are gone, and it will not rejoin.
  KEELRING_EVICTED = 16,
  // The parcel was freed, or its group has ended, or every server that had it has lost its memory.
  // For a list, the group may have lost parcels.
  KEELRING_GONE = 17,
  // The group was closed, or had no member for its keep time. Leave it, and join it anew.
  KEELRING_GROUP_ENDED = 18,
  // A server has no room for another parcel, or for another group.
  KEELRING_TABLE_FULL = 19,
  // Stored bytes, or a parcel's list of pages, fail their checksum.
  KEELRING_CORRUPT = 20,
  // keelring_grab_exact() asked for more pages than the whole pool has.
  KEELRING_TOO_LARGE = 21,
} keelring_status;

// Memory that has been registered for transfers.
typedef struct keelring_registration keelring_registration;

// A connection to a pool, for all the threads of a process. It has one background thread, which
// does not survive a fork(). In the child, every call on the client or its pages fails with
// KEELRING_FORKED and leaves the parent unharmed. The child may connect a client of its own.
typedef struct keelring_client keelring_client;

// A membership of a group: a named lease that holds the parcels of one job. The group lasts while
// any process is a member, and for its keep time after that. Once the client has closed, every
// call but keelring_leave_group() fails with KEELRING_CLOSED.
typedef struct keelring_group keelring_group;

// A parcel that is open for reading. It holds nothing in the pool.
typedef struct keelring_parcel keelring_parcel;

// A parcel that is being written. One thread at a time may use it.
typedef struct keelring_parcel_writer keelring_parcel_writer;

// Holds submitted transfers until their completions are collected. Any threads may share a queue,
// and it may serve any clients.
typedef struct keelring_queue keelring_queue;

// Pages that are addressed as one run of bytes. Its pages have no handles.
typedef struct keelring_run keelring_run;

// A temporary file in the pool, which can only be appended to. It gathers small appends, writes behind
// and checksums its bytes. Once the client has closed, calls that need the pool fail with KEELRING_CLOSED.
typedef struct keelring_stream keelring_stream;

// A position in a stream, which reads ahead. One thread at a time may use it.
typedef struct keelring_reader keelring_reader;

// How a client behaves. Start from keelring_default_options().
typedef struct keelring_options {
  // The sizeof this struct.
  size_t size;
  // What `keelring status` calls this client; or null, for its program and process id.
  const char *name;
  // How long keelring_grab() may take.
  uint64_t deadline_us;
  // The reserve holds about as many pages as are grabbed in this much time.
  uint64_t reserve_us;
  // How long a returned page may wait for its batch to fill.
  uint64_t linger_us;
  // How long a read or a write may take, if the call has no deadline of its own; or zero, for the
  // default. A transfer fails much sooner than that if its server is silent.
  uint64_t transfer_deadline_us;
  // How many threads may transfer to one server at once, up to 24; or zero, to let the transport
  // choose. Small and large transfers each have this many channels.
  uint64_t channels;
  // For how long this client may be silent, as at a breakpoint, before it loses its pages and leaves
  // its groups; or zero, for the pool's lease. It is rounded up, to an hour at most. If the client's
  // machine falls silent, its pages stay out of use for as long.
  uint64_t lease_us;
  // Nonzero makes reads and writes of pages wait for a silent server until their deadlines. Otherwise
  // they wait only for a node that was stopped in good order, so that a lost rack blocks no worker.
  uint64_t patient_transfers;
} keelring_options;

// A page that this process holds. Copy it freely: once any copy has been returned, all are
// refused. A handle of all zeros is never good.
typedef struct keelring_page {
  // Its server's place in the pool file.
  uint32_t server;
  // Its number on that server.
  uint32_t index;
  // The lease that it is held under. Pages of one lease are lost together.
  uint32_t lease;
  // Private: where the library recorded this grab.
  uint32_t entry;
  // Private: tells this grab from others that were recorded there.
  uint32_t serial;
} keelring_page;

// The name of a parcel. It is plain bytes that own nothing, and are the same on every machine.
// They may be anything: they are checked.
typedef struct keelring_parcel_ref {
  // The encoded reference.
  uint8_t bytes[32];
} keelring_parcel_ref;

// Hears of one parcel of a group. The pointers are valid until it returns.
typedef void (*keelring_parcel_visitor)(void *context,
                                        const void *key,
                                        size_t key_len,
                                        const struct keelring_parcel_ref *reference);

// How a parcel gets its pages. Start from keelring_default_store_options().
typedef struct keelring_store_options {
  // The sizeof this struct.
  size_t size;
  // How long one call waits for a full pool, or for room under the client's limit. With zero, the
  // call fails as soon as the client knows that there is no room.
  uint64_t full_wait_us;
  // How long one call may take, and so wait for a silent server; or zero, for the client's
  // transfer deadline.
  uint64_t deadline_us;
  // Unless this is zero, the whole parcel goes to one server. keelring_parcel_server() names it.
  uint64_t one_server;
  // How many copies are stored: 1 or 2, and zero means 1. Two copies survive the loss of any one
  // server or rack.
  uint64_t copies;
} keelring_store_options;

// One range of one parcel, for keelring_read_parcels().
typedef struct keelring_parcel_read {
  // The parcel, unless `parcel` is given.
  struct keelring_parcel_ref reference;
  // Null, or the parcel if it is open. That saves the round trip that opens it.
  const struct keelring_parcel *parcel;
  // Where the range starts in the parcel.
  uint64_t offset;
  // The buffer. It must overlap no other read's.
  void *into;
  // The length of the range in bytes.
  size_t len;
} keelring_parcel_read;

// Bytes of one page, and the local memory that they are read into or written from. One list may
// name a page many times. The buffers of a read must not overlap.
typedef struct keelring_range {
  // The page.
  struct keelring_page page;
  // Where the bytes start in the page.
  uint32_t offset;
  // The local memory. A write only reads it.
  void *buffer;
  // How many bytes move.
  size_t len;
} keelring_range;

// How a submitted transfer ended.
typedef struct keelring_completion {
  // What was passed when it was submitted.
  void *user_data;
  // What keelring_read_ranges() or keelring_write_ranges() would have returned.
  enum keelring_status status;
} keelring_completion;

// The pages of the servers that lend and have answered.
typedef struct keelring_space {
  // The sizeof this struct.
  size_t size;
  // All of their pages.
  uint64_t pages;
  // Those that no client and no group holds. A client's reserve counts as held.
  uint64_t free_pages;
  // How many servers have not answered.
  uint64_t silent_servers;
} keelring_space;

// A client's figures since it connected. They are read one by one while work goes on.
typedef struct keelring_stats {
  // The sizeof this struct.
  size_t size;
  // One more than the highest number of a server. It changes as servers are added and removed.
  uint64_t servers;
  // Pages that workers received.
  uint64_t grabbed;
  // Pages that workers returned, and that are in the ring.
  uint64_t returned;
  // Pages in the reserve now.
  uint64_t reserved;
  // Returned pages that are not in the ring yet.
  uint64_t outbox;
  // Pages that workers have now. A return shows here within half a second.
  uint64_t held;
  // Grabs that the reserve could not serve at once.
  uint64_t cold_grabs;
  // Grabs refused because no page was free.
  uint64_t refused_empty;
  // Grabs refused because pages did not arrive in time.
  uint64_t refused_contention;
  // Grabs refused while a server was unreachable.
  uint64_t refused_unreachable;
  // All-or-nothing grabs refused because too few pages were free.
  uint64_t refused_too_few;
  // Leases lost, on any server.
  uint64_t leases_lost;
  // CASes and FAAs posted.
  uint64_t atomics;
  // Round trips for the allocator's own verbs.
  uint64_t round_trips;
  // Always zero, since only wardens empty dead clients' seats.
  uint64_t adoptions;
  // Always zero too.
  uint64_t pages_reclaimed;
  // Batches and ledgers that failed their checksums. `keelring audit --repair` mends them.
  uint64_t spoiled;
  // Reads that succeeded. One call is one read, however many pages it touches.
  uint64_t reads;
  // The bytes that they moved.
  uint64_t read_bytes;
  // The nanoseconds that they took in all.
  uint64_t read_ns;
  // The nanoseconds that the slowest of them took.
  uint64_t read_ns_max;
  // Reads that had valid arguments, and failed.
  uint64_t reads_failed;
  // Writes that succeeded.
  uint64_t writes;
  // The bytes that they moved.
  uint64_t write_bytes;
  // The nanoseconds that they took in all.
  uint64_t write_ns;
  // The nanoseconds that the slowest of them took.
  uint64_t write_ns_max;
  // Writes that had valid arguments, and failed.
  uint64_t writes_failed;
  // Grabs refused because the client was at its limit.
  uint64_t refused_over_limit;
  // Pages that workers returned, and that refilled the reserve without going through the ring.
  uint64_t reused;
} keelring_stats;

// How one server stands with a client.
typedef struct keelring_server_stats {
  // The sizeof this struct.
  size_t size;
  // One if it has answered lately and may be used, and otherwise zero. In a pool of over four
  // servers a client leaves most alone, and those have zero too.
  uint64_t reachable;
  // Its pages in the reserve.
  uint64_t reserved;
  // Its pages that workers have.
  uint64_t held;
  // One if an operator is draining it, and otherwise zero. See keelring_next_drain().
  uint64_t draining;
} keelring_server_stats;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// The library's version, such as "0.1.0".
const char *keelring_version(void);

// Fills in the default options.
enum keelring_status keelring_default_options(struct keelring_options *options);

// Connects to the pool in a pool file. `options` may be null, for the defaults. Servers that are
// down are used when they come back.
enum keelring_status keelring_connect(const char *pool_file,
                                      const struct keelring_options *options,
                                      struct keelring_client **client);

// Gives back every page, even those that are still held, and frees the client. No other call that
// was given this client may be running. Calls that take only handles may be.
//
// It fails if a server could not be reached, or took no page for 30 s. The client is freed all the
// same, and that server's pages are taken back as after a crash.
enum keelring_status keelring_close(struct keelring_client *client);

// Grabs a page, within the deadline in the options. Its bytes read as zeros until written.
//
// After a lease is lost, one call fails with KEELRING_LEASE_LOST before any further page of that
// server is given out.
enum keelring_status keelring_grab(const struct keelring_client *client,
                                   struct keelring_page *page);

// Grabs a page, within `deadline_us`.
enum keelring_status keelring_grab_within(const struct keelring_client *client,
                                          uint64_t deadline_us,
                                          struct keelring_page *page);

// Grabs `count` pages, or none. The array is the call's working space, so a grab that is refused
// after a race with other threads may have overwritten it. It leaves no new handle there.
enum keelring_status keelring_grab_exact(const struct keelring_client *client,
                                         uint64_t deadline_us,
                                         struct keelring_page *pages,
                                         size_t count);

// Grabs as many of `count` pages as are at hand, and says how many in `got`. It waits only if
// there are none.
enum keelring_status keelring_grab_up_to(const struct keelring_client *client,
                                         uint64_t deadline_us,
                                         struct keelring_page *pages,
                                         size_t count,
                                         size_t *got);

// Why this thread's last failed call failed, and the remedy. It is never null, and is good until
// the thread's next failure.
const char *keelring_last_error(void);

// Joins the group of this name, and creates it if there is none. The name is 1 to 64 bytes of
// printable UTF-8. The group outlasts its last member by `keep_us`, which is raised to 4 s
// and may be up to 7 days. If the members choose different times, the longest counts.
//
// Joining, listing, closing and a group's first seal on each server need a majority of the pool's
// wardens. Without one they give KEELRING_BUSY, after the client's transfer deadline.
enum keelring_status keelring_join_group(const struct keelring_client *client,
                                         const char *name,
                                         uint64_t keep_us,
                                         struct keelring_group **group);

// Ends this membership, and frees `group`. The parcels stay until the group's keep time is up. No
// other call that was given this group may be running.
enum keelring_status keelring_leave_group(struct keelring_group *group);

// Ends the group for all its members, and gives every parcel's pages back. Closing it again does
// no harm. Call keelring_leave_group() afterwards. Joining the name again makes a new group.
//
// If one of the group's servers is silent, the status is KEELRING_UNREACHABLE. The group has ended all
// the same, and its pages there come back with the server.
enum keelring_status keelring_close_group(const struct keelring_group *group);

// Calls `visit` for each of the group's parcels, in the order of their keys. It fails, and visits
// none, while a server is silent that may have a parcel's only copy. It gives KEELRING_GONE once
// the group may have lost a parcel, as when a server has lost its memory or the wardens their disks.
enum keelring_status keelring_list_parcels(const struct keelring_group *group,
                                           keelring_parcel_visitor visit,
                                           void *context);

// The same, but leaves out the parcels that were lost with a server.
enum keelring_status keelring_list_surviving_parcels(const struct keelring_group *group,
                                                     keelring_parcel_visitor visit,
                                                     void *context);

// Makes a parcel of `len` bytes. The key is for keelring_list_parcels(), has up to
// KEELRING_KEY_MAX bytes, and need not be unique.
//
// After KEELRING_BUSY or KEELRING_UNREACHABLE the parcel may exist all the same, and then goes
// with its group. That also holds for the other two calls that seal.
enum keelring_status keelring_put_parcel(const struct keelring_group *group,
                                         const void *key,
                                         size_t key_len,
                                         const void *from,
                                         size_t len,
                                         struct keelring_parcel_ref *reference);

// Fills in the default options for storing a parcel.
enum keelring_status keelring_default_store_options(struct keelring_store_options *options);

// The same as keelring_put_parcel(), with options. They may be null, for the defaults.
enum keelring_status keelring_put_parcel_with(const struct keelring_group *group,
                                              const struct keelring_store_options *options,
                                              const void *key,
                                              size_t key_len,
                                              const void *from,
                                              size_t len,
                                              struct keelring_parcel_ref *reference);

// Seals the first `len` bytes of `count` pages that the caller has written. They must end in the
// last page. The pages are read once, for their checksums.
//
// The handles are spent, unless one of them is bad or an argument is out of range. If the seal
// fails, the pages are returned.
enum keelring_status keelring_seal_pages(const struct keelring_group *group,
                                         const void *key,
                                         size_t key_len,
                                         const struct keelring_page *pages,
                                         size_t count,
                                         uint64_t len,
                                         struct keelring_parcel_ref *reference);

// Begins a parcel whose bytes come bit by bit. End it with keelring_seal_parcel() or
// keelring_discard_parcel(). Until then the process stays a member of the group.
enum keelring_status keelring_begin_parcel(const struct keelring_group *group,
                                           struct keelring_parcel_writer **writer);

// The same as keelring_begin_parcel(), with options. They may be null, for the defaults.
enum keelring_status keelring_begin_parcel_with(const struct keelring_group *group,
                                                const struct keelring_store_options *options,
                                                struct keelring_parcel_writer **writer);

// Appends bytes to a parcel that has been begun.
enum keelring_status keelring_append_to_parcel(struct keelring_parcel_writer *writer,
                                               const void *from,
                                               size_t len);

// Seals what has been appended. It frees `writer` even if it fails.
enum keelring_status keelring_seal_parcel(struct keelring_parcel_writer *writer,
                                          const void *key,
                                          size_t key_len,
                                          struct keelring_parcel_ref *reference);

// Returns the pages of a parcel that has been begun, and frees `writer`.
enum keelring_status keelring_discard_parcel(struct keelring_parcel_writer *writer);

// Gives a parcel's length in bytes. The reference alone says that, so the parcel may be gone.
enum keelring_status keelring_parcel_len(const struct keelring_parcel_ref *reference,
                                         uint64_t *len);

// Gives the number of the server where a parcel's root was first put. If the parcel was stored on one
// server, this is that server. The reference alone says that, so the parcel may have moved or be gone.
enum keelring_status keelring_parcel_server(const struct keelring_parcel_ref *reference,
                                            uint32_t *server);

// Reads exactly `len` sealed bytes of a parcel, from `offset` on. The client need not be a member
// of the parcel's group. After a failure the buffer is unchanged or all zeros.
enum keelring_status keelring_read_parcel(const struct keelring_client *client,
                                          const struct keelring_parcel_ref *reference,
                                          uint64_t offset,
                                          void *into,
                                          size_t len);

// Opens a parcel for many reads, which saves each of them a round trip or more.
enum keelring_status keelring_open_parcel(const struct keelring_client *client,
                                          const struct keelring_parcel_ref *reference,
                                          struct keelring_parcel **parcel);

// The same as keelring_read_parcel(), for a parcel that is open.
enum keelring_status keelring_read_open_parcel(const struct keelring_parcel *parcel,
                                               uint64_t offset,
                                               void *into,
                                               size_t len);

// Reads ranges of many parcels together: in one round trip if the parcels are open, and otherwise in
// two, or a few for large parcels.
//
// `statuses` gets one code for each read, so a parcel that is gone, or a server that is silent,
// fails only its own reads. The call returns the code of the last read that failed, if any did.
enum keelring_status keelring_read_parcels(const struct keelring_client *client,
                                           const struct keelring_parcel_read *reads,
                                           size_t count,
                                           enum keelring_status *statuses);

// Opens many parcels, in as many round trips as the largest of them takes alone. `parcels` gets
// null for each that was not opened. The codes are as for keelring_read_parcels().
enum keelring_status keelring_open_parcels(const struct keelring_client *client,
                                           const struct keelring_parcel_ref *references,
                                           size_t count,
                                           struct keelring_parcel **parcels,
                                           enum keelring_status *statuses);

// Frees `parcel`, and leaves the parcel itself in the pool.
enum keelring_status keelring_close_parcel(struct keelring_parcel *parcel);

// Frees parcels of any groups. One that is gone already counts as freed. After KEELRING_BUSY or
// KEELRING_UNREACHABLE some may be freed, and calling this again finishes the job.
enum keelring_status keelring_free_parcels(const struct keelring_client *client,
                                           const struct keelring_parcel_ref *references,
                                           size_t count);

// Makes an empty queue.
enum keelring_status keelring_queue_open(struct keelring_queue **queue);

// Starts keelring_read_ranges(), and returns at once. The array of ranges may then be reused.
//
// If this succeeds, the queue gets exactly one completion for the transfer, by its deadline at the
// latest. Until that has been collected, leave the buffers alone. A return of one of the pages
// fails with KEELRING_IN_USE meanwhile. Transfers that are in flight together are not ordered.
enum keelring_status keelring_submit_read(const struct keelring_client *client,
                                          const struct keelring_queue *queue,
                                          uint64_t deadline_us,
                                          const struct keelring_range *ranges,
                                          size_t count,
                                          void *user_data);

// Starts keelring_write_ranges(), and returns at once, as keelring_submit_read() does. The buffers
// may be read, but not changed, until the completion has been collected.
enum keelring_status keelring_submit_write(const struct keelring_client *client,
                                           const struct keelring_queue *queue,
                                           uint64_t deadline_us,
                                           const struct keelring_range *ranges,
                                           size_t count,
                                           void *user_data);

// Collects up to `count` completions, and sets `*got` to how many. If there are none yet, it waits
// up to `wait_us` for the first. Finding none is not a failure. If any of the transfers failed,
// keelring_last_error() describes the last that did.
enum keelring_status keelring_complete(const struct keelring_queue *queue,
                                       uint64_t wait_us,
                                       struct keelring_completion *completions,
                                       size_t count,
                                       size_t *got);

// Waits for the transfers that are still in flight, discards all completions, and frees the queue.
// No other call that was given this queue may be running.
enum keelring_status keelring_queue_close(struct keelring_queue *queue);

// Reads any byte ranges of any pages, from all their servers at once. At the deadline it fails
// with KEELRING_BUSY, or with KEELRING_UNREACHABLE if a server has not answered lately. After a
// failure the buffers may hold anything, but the library no longer touches them.
enum keelring_status keelring_read_ranges(const struct keelring_client *client,
                                          uint64_t deadline_us,
                                          const struct keelring_range *ranges,
                                          size_t count);

// Writes any byte ranges of any pages, on all their servers at once. If it fails as
// keelring_read_ranges() can, any part of the write may have happened. No part of it can land on
// top of a later write, or after its page has been returned.
enum keelring_status keelring_write_ranges(const struct keelring_client *client,
                                           uint64_t deadline_us,
                                           const struct keelring_range *ranges,
                                           size_t count);

// Registers memory for the transfers of all clients. Over RDMA, any part of it is then read and
// written with no copy. Other memory works too, at the cost of one copy. Registering is slow, so
// register a few large buffers and keep them. The memory must be writable, and must not overlap
// memory that is registered already.
enum keelring_status keelring_register_buffer(void *buffer,
                                              size_t len,
                                              struct keelring_registration **registration);

// Ends a registration and frees it. Call this when no transfer uses the memory any more, and
// before the memory is freed.
enum keelring_status keelring_unregister_buffer(struct keelring_registration *registration);

// The deferred return. It costs no round trip, and the page is in the ring within a second.
enum keelring_status keelring_return(struct keelring_page page);

// The deferred return for a destructor, which fails only with KEELRING_IN_USE. It ignores a page that
// has gone, and leaves the notice of a lost lease to another call.
enum keelring_status keelring_drop(struct keelring_page page);

// The deferred return of `count` pages: all of them, or none if any handle is bad or repeated.
enum keelring_status keelring_return_pages(const struct keelring_page *pages, size_t count);

// Returns pages as keelring_return_pages() does, and waits until they are in the ring, where they
// are safe whatever happens to this process.
//
// After KEELRING_BUSY or KEELRING_UNREACHABLE the handles are spent, and the pages are still on
// their way. So they are after a KEELRING_LEASE_LOST that struck during the wait; it does no harm
// to return each again.
enum keelring_status keelring_return_confirmed(const struct keelring_client *client,
                                               uint64_t deadline_us,
                                               const struct keelring_page *pages,
                                               size_t count);

// Waits until every page of this client that any thread returned before is in the ring.
enum keelring_status keelring_flush(const struct keelring_client *client, uint64_t deadline_us);

// Grabs a run of `len` bytes, rounded up to whole pages. It fails as keelring_grab_exact() does.
enum keelring_status keelring_grab_run(const struct keelring_client *client,
                                       uint64_t deadline_us,
                                       size_t len,
                                       struct keelring_run **run);

// Reads `len` bytes of a run from `offset` on, from all their servers at once. After a failure the
// buffer may hold anything.
enum keelring_status keelring_read_run(const struct keelring_run *run,
                                       size_t offset,
                                       void *into,
                                       size_t len);

// Writes `len` bytes of a run from `offset` on. After a failure any part may have been written.
enum keelring_status keelring_write_run(const struct keelring_run *run,
                                        size_t offset,
                                        const void *from,
                                        size_t len);

// Says whether an operator is draining a server that has some of a run's pages.
enum keelring_status keelring_run_is_draining(const struct keelring_run *run, bool *is_draining);

// Returns a run's pages without waiting, and frees `run`. No other call that was given this run may
// be running. The client may have closed.
enum keelring_status keelring_return_run(struct keelring_run *run);

// Asks every server how many of its pages are free, and waits up to 3 s for a silent one. The call opens
// a brief connection to each, so make it for a query and not for a grab. An operator's limit may allow
// the client fewer pages than are free.
enum keelring_status keelring_get_space(const struct keelring_client *client,
                                        struct keelring_space *space);

// Waits up to `wait_us` for an operator to drain a server, and gives that server's number, or else
// KEELRING_NO_SERVER. Each drain is given once, to one caller.
//
// The server cannot be removed until its pages are back, so copy each page whose handle names it to a
// fresh page. Streams and parcels move by themselves.
enum keelring_status keelring_next_drain(const struct keelring_client *client,
                                         uint64_t wait_us,
                                         uint32_t *server);

// Fills in a client's figures.
enum keelring_status keelring_get_stats(const struct keelring_client *client,
                                        struct keelring_stats *stats);

// Fills in the figures for the server with this number. An unused number is never reachable.
enum keelring_status keelring_get_server_stats(const struct keelring_client *client,
                                               uint32_t server,
                                               struct keelring_server_stats *stats);

// Makes an empty stream. `options` may be null, for the defaults. Unless `overflow` is null, it names
// a directory, in which the stream continues once the pool takes no more.
enum keelring_status keelring_open_stream(const struct keelring_client *client,
                                          const struct keelring_store_options *options,
                                          const char *overflow,
                                          struct keelring_stream **stream);

// Appends all of the bytes, or none. Readers see them at once.
enum keelring_status keelring_append_to_stream(const struct keelring_stream *stream,
                                               const void *from,
                                               size_t len);

// Waits until all but the last partial page has left local memory, and frees the stream's buffers.
// Call this when nothing will be appended for a while.
enum keelring_status keelring_trim_stream(const struct keelring_stream *stream);

// Gives a stream's length in bytes.
enum keelring_status keelring_stream_len(const struct keelring_stream *stream, uint64_t *len);

// Frees `stream`. Its pages go back once its readers are closed too. No other call that was given
// this stream may be running.
enum keelring_status keelring_close_stream(struct keelring_stream *stream);

// Makes a reader at the start of a stream. A stream may have any number of them.
enum keelring_status keelring_open_reader(const struct keelring_stream *stream,
                                          struct keelring_reader **reader);

// Reads the next `len` bytes, and says in `got` how many there were. They are fewer only at the
// stream's present end. A failure does not move the position, and the buffer may then hold anything.
enum keelring_status keelring_read_stream(struct keelring_reader *reader,
                                          void *into,
                                          size_t len,
                                          size_t *got);

// The same as keelring_read_stream(), but `bytes` gets the address of the reader's own bytes, which
// usually saves a copy. They have no particular alignment, and are valid until the reader's next call.
enum keelring_status keelring_view_stream(struct keelring_reader *reader,
                                          size_t len,
                                          const void **bytes,
                                          size_t *got);

// Moves a reader to this offset. A position beyond the end reads as the end does.
enum keelring_status keelring_seek_reader(struct keelring_reader *reader, uint64_t offset);

// Frees `reader`.
enum keelring_status keelring_close_reader(struct keelring_reader *reader);

// Says whether a handle is good, without a round trip. From 3 s after the last renewal of its lease, as
// just after a long pause, nobody can tell. The call then gives `KEELRING_UNREACHABLE`.
enum keelring_status keelring_check(struct keelring_page page);

// Copies `len` bytes at `offset` of a page to `into`.
enum keelring_status keelring_read(struct keelring_page page,
                                   size_t offset,
                                   void *into,
                                   size_t len);

// Copies `len` bytes from `from` to `offset` of a page. If the server fails meanwhile, any part of
// the write may have happened.
enum keelring_status keelring_write(struct keelring_page page,
                                    size_t offset,
                                    const void *from,
                                    size_t len);

// Reads whole pages, many at a time, to the `count * KEELRING_PAGE_SIZE` bytes at `into`. If a
// server fails meanwhile, some of them may have been filled in.
enum keelring_status keelring_read_pages(const struct keelring_client *client,
                                         const struct keelring_page *pages,
                                         size_t count,
                                         void *into);

// Writes whole pages, many at a time, from the `count * KEELRING_PAGE_SIZE` bytes at `from`. If a
// server fails meanwhile, any part of the write may have happened.
enum keelring_status keelring_write_pages(const struct keelring_client *client,
                                          const struct keelring_page *pages,
                                          size_t count,
                                          const void *from);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* KEELRING_H */
