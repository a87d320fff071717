# Strangers at the ports

**Status:** adopted, in `crates/node/src/{listener,pending}.rs` and `crates/cli/src/{http,logger}.rs`.

## The node's port

At f0d1979 a node kept up to 4,096 unfinished handshakes, and dropped the oldest for a newcomer. A client proved the
key only in its second message, a round trip later. A flood of more than 4,096 connections in a round trip therefore
displaced every distant client: at 200 ms, that is 20,000 connections a second.

Only the first and the last option were built. The others were compared on paper.

| Option | What defeats it |
|---|---|
| Drop the oldest (f0d1979) | any fast flood |
| A larger table | a faster flood, and the node's files |
| `TCP_DEFER_ACCEPT` | one byte from each stranger. Mute strangers fill the kernel's SYN queue in our stead. |
| A fair share for each source address | a flood from the client's own address, or from many addresses |
| **The first message carries an HMAC under the key, which moves the handshake to a table that strangers cannot enter** | only somebody who records a client's traffic, and could take over its session anyway |

The first message normally arrives with the connection, but behind a proxy it can be half a round trip late. For that
gap the table of anonymous connections also uses the fair share, and prefers addresses from which a key was proved before.
The HMAC brought two more gains. A node no longer answers a stranger with a proof under its key, and two ends can find a key
in common while [the key is changed](60-changing-the-key.md).

The test `a_flood_of_strangers_does_not_displace_a_distant_client_or_flood_the_log` holds a handshake between its two
messages while 800 strangers connect from the same address to a node that may open 64 files.

## The warden's metrics port

`tiny_http` has a thread for each connection and no limit on a line. 1,100 idle connections took all of a warden's files,
so that it could not reach a restarted node, and one endless line took all of its memory.

These choices were made on paper.

| Choice | Taken | Passed over |
|---|---|---|
| Server | `hyper`, HTTP/1 only, with 64 connections, 16 KiB and 10 s each. The oldest connection gives way. | `axum` adds a router that one path does not need. A plain limit on connections lets 64 idle ones keep Prometheus out. |
| Metrics | `prometheus`, without its default features | `prometheus-client` writes OpenMetrics, whose `TYPE` lines name counters without `_total`. The node exporter's textfile collector reads the classic format. |

Users of the library pay for neither: `Stats::to_prometheus` is behind the `prometheus` feature. The metrics' names are
unchanged. Their labels are now in alphabetical order, which means the same to Prometheus.

## Logs

A node now logs each refused peer, so strangers decide how much it writes. One token bucket for each call site, in the
command's logger, bounds that message and every other, and a flood of one message cannot hide another.
