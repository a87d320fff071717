# 206. What the simulator found once the new refill policy had shifted its schedules

## A name could get two groups on the same servers

Seed 1208 of `parcels` gave a wrong answer: a list lacked a parcel that had been sealed. The refill
policy was not the cause. My first guess, a part whose slot was still FILLING, was wrong too.

A group lived only on one server, and that server fell silent. A newcomer made a second group of the
name on the other servers, as it may. The two groups become one when they meet. Meanwhile a member of
the first group made entries with empty records beside those of the second group. A third client had
begun its survey before all this, and had waited a second for the silent server. So that client knew
of no group, looked again, and took the first live entry of the name, which was an empty one. Now two
groups had different entries on one server, and such groups never become one.

An entry that belongs to a group is now chosen before an empty entry. The other option, compared only
on paper, was to repeat a survey that has waited. That only narrows the race, and it would still let a
returning member of the first group take an empty entry in place of the second group's.

A unit test checks the choice. There is no planted bug for it: the empty entry must lie before the
older one in its bucket, which one seed in thousands brings about, and any change of timing moves that seed.

## A warden took its own return for a queue of clients

Seeds 16 and 17 of `leases` waited 130 s in vain for a dead client's pages, while the node was in a
crash loop. A warden had just learned to report its own absence. It then read that report back, and
counted silence at a sixteenth. A brief session is cut to a sixteenth as well, so a lease took 256
times as long. A warden now leaves its own report out. Two wardens, or a warden and a client that gets
in each time, still slow each other down in that way. That errs toward keeping a lease.

## What fresh seeds found

Each of these came up once in thousands of seeds, so none has a planted bug. The seeds are those of the day.

- **A server that was added again stayed suspect for ever** (`operations` 800012183). The removed
  server's driver had ended in the middle of a probe, and the probe stayed overdue. The client then
  took no page from the new server. A driver now begins with no probe outstanding.
- **A take went on drawing tickets after a confirmed return had begun** (`storms` 800024218, 800024777
  and 800029568). A take that loses its races draws up to six times. It now asks before each draw.
- **A take of one batch took two** (`delays` 92, `distances` 800014656). The READ of the first body had
  overtaken its CAS, so the batch did not count as won, and the second READ came only after the next draw.
- **A server that the runtime had declined came back as a lender** with the next change of the settings
  (`pools` 800014360), so a drained pool was never called empty. The membership now remembers the choice.

## Three faults of the tests

- `grabs` counts the polls at which a raced grab waits. A raced grab used to wait with its pages, and
  was polled again with them. It now puts them back at once, so the count fell to 100 in 400 seeds. The
  rival now wins up to three races of each grab, whatever the reserves have. The count is 198, and the limit is unchanged.
- `crash-points` and `handovers` counted the script's places with the keep-alive only, but 7 of the 16
  variants run without it. One run struck 35 faults too few, which is 5 places in each of those 7. With
  more places instead of fewer, the last would have gone untested. Both kinds are now counted.
- The check of confirmed returns allowed a process one merge at a time, but a process that reclaims two
  seats has two (`operations` 800013551). Each merge now has its own allowance of one batch.
