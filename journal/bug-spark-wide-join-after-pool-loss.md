# Spark aborted a wide join after all four servers were lost

**How it showed.** A query joined 24 small tables, and then every server lost its memory or fell silent. The query failed after four attempts of one stage.

**The cause.** A reader looked only at the servers of the shuffle that had failed it. Each of these shuffles has one output, so each attempt found one lost server, and Spark allows four attempts.

**The fix.** When a reader reports a loss, the driver reads one byte of the oldest output on every other server. It gives up all servers that fail together, and only then answers the reader.

**The test** is `scripts/spark check wide`.

**The cost.** Recovery takes one more read timeout if another server is silent. A driver that cannot reach a server gives that server's outputs up as well, and they are made again.
