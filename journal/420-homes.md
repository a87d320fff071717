# 420. A client has a few homes, which it chooses freely

**Status: stands.** [Homes](../docs/homes.md) describes the result, and [421](421-the-board-of-spare-pages.md) how the promises still hold for the whole pool.

## The problem

Every client kept a seat on every server, so the cost was clients times servers. At 325c1a76, Tidewell's peak missed 0.07% on four servers, 15 to 21% on sixteen, and about 40% on 32.
An idle client made 19 round trips a second on four servers, and 149 on 32.

## Fixed cells or free homes

A prototype had put the servers into cells of four, and [missed 0.06% on 32 servers](runs/cells-on-32-cores.md). Its cells were fixed because a server's witnesses had to be its clients' other servers. The witnesses are gone.
Both designs give a client four seats, so they cost the same in a calm pool. They differ in where load goes. [`model.py`](420/model.py) draws the homes of a fleet 40 times, with eight racks, and splits each client's load equally among its living homes.
Cells get the best layout, with four racks each. The loads are those of the busiest server, over the mean.

| Servers; clients | Design | Even clients | Zipf 0.8 | A rack is lost | Any eighth is lost | Clients with no home left, if an eighth of neighbours is lost |
|---|---|---|---|---|---|---|
| 32; 10,240 | cells | 1.04 | 1.26 | 1.20 | 1.59 | 12.5% |
| | free | 1.05 | 1.38 | 1.05 | 1.07 | none |
| 64; 640 | cells | 1.30 | 2.11 | 1.43 | 2.10 | 12.8% |
| | free | 1.39 | 2.47 | 1.39 | 1.39 | 0.04% |

- **Cells are a little more even in a calm pool,** which we had not expected. There are fewer of them, so the unluckiest is less unlucky.
- **Free homes spread a failure over all survivors.** A cell's load stays in the cell. With the prototype, eight stopped neighbours cost 76,040 refusals.
- **Free homes overlap, so fullness evens out by itself.** A client takes more where more is spare. The model leaves that out, and cells cannot do it.
- Neither keeps a skewed fleet under twice the mean. So a client that stands out on its own lenders takes up to twelve.
- One added server gets its share at once with free homes. A cell needs four.

We chose free homes.

## What a job is

A lost rack hits 49% of the jobs that use four servers in different racks, and 25% of those that use two. So a small job uses two. But a client cannot know how large its job is.

| Option | Why not |
|---|---|
| All four homes by the job's ranking | A job of 10,000 clients sees only four crowded servers, and has nothing to compare them with. |
| The job declares its size | A wrong number overloads two servers, and defaults must be right. |
| Fill the job's servers in order, each up to a bound | It needs the pool's mean, and so a warden. A fifth of the servers stay unused. |
| The program's name as the default job | Every `java` or `python` would be one giant job, whose clients all dial two servers first. |
| The first group's name as the default job | Not built. The client has its reserve by then, so its first parcels would lie elsewhere anyway. |
| **Two homes by the job's ranking, and two by the client's own** | Chosen. The second pair is a random sample of the pool, and stands by for failures at no further cost. |

Without a name, a process is a job of its own. A job never becomes small again.

## Wrong guesses

- **We judged a crowd by the failure detector's estimate of a server's clients.** That comes from about a dozen seats. With a bound of twice the others and 8 more, a job of four clients was spread in one seed of four. Now the estimate only says when to count.
- **We let any client leave a pair that stood out.** In a pool of 16 servers and 100 clients, some pairs stand out by chance, and the small job was spread in two seeds of four. Now only a client that does its share of the work there leaves.
- **A light client stuck to one of its four lenders,** because its returns went there, and the planner preferred a server that it visited anyway. One server carried 2.5 times the mean. On four servers that had never shown.
- **A client that resumed its seat left a restarted node's stamp to others,** for up to 11 s. Its own calls on groups needed that stamp, which `groups/wiped` found on five servers.

## Redials and connecting

A client dialled a dead node 20 times a second for ever. The pause is now an eighth of the outage so far, so the first 0.4 s are as before. A holder's pause stops at 0.25 s, less eight of its round trips.
That makes four dials a second. It cannot be much longer, since a server must be in use a second after its return, and the failure detector counts on that too. A client without a seat or a need stops at 4 s.

`connect` waited for about ten round trips of its slowest server. It now waits 0.2 s beyond the first home that is ready. It still waits that long, because a server of another pool should fail the call.

## At full size

`scripts/workloads NAME --via c --seconds 8 --set clients.threads=44`, in turn on a quiet machine of 32 cores. With 48 threads, the clients and 64 nodes need more than its 32,768 process ids. The pages are the same in all.

| | Missed, % | Background cores | Returns through the ring | Busiest server |
|---|---|---|---|---|
| `tidewell`, 4 servers | 0.060, 0.047, 0.043 | 3.9, 2.7, 2.7 | 100% | |
| `tidewell`, 64 servers | 0.066, 0.046, 0.049 | 4.0, 2.9, 3.1 | 100% | 1.1 |
| `wide`, 4 servers, 8 threads | 0.12 | 9.8 | 96% | |
| `wide`, 32 servers, 8 threads | 0.10, 0.10 | 7.6, 7.3 | 96% | 1.1 |
| `lost-rack`, 20 s | 0.064; 0.08 in the worst second; no refusal | 4.0 | 98% | 1.1 |
| `churn`, 32 threads | 0.08; `connect` took at most 109 ms, and `close` 14 | 3.4 | 99% | 1.1 |

**A standby's share of the budget gained most.** At first a client sized its window by its two lenders alone, while its other two seats still counted among those servers' clients. The fleet's reserves were thus 2% of the pool in place of 3%.
`wide` then missed 0.22% in three runs, with 9 to 10 cores, and only 40% of its returns passed the ring. `lost-rack` missed 0.12%, with 68%. `few-free` ran only in that state: 0.10% missed, no refusal, and 35% through the ring.
