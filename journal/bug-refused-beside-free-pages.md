# Grabs were refused beside free pages on healthy servers

**Who found it.** [A campaign of seeds](runs/a-million-seeds.md), and [the simulated cuts](550-the-full-check-and-a-flood-of-returns.md#the-simulated-cuts).

| How it showed | Cause | Fix | Scene |
|---|---|---|---|
| A grab of 0.3 s got `Busy` while four of its client's servers failed. | The search for other servers waited 0.1 s anew for each lender that fell silent. | A client that has gone without for 0.15 s waits only for servers that it is opening. | `homes/failures-in-a-row` |
| A busy client was refused in a free pool, about a second after its lenders had become slow. | Its stopgaps' time ran out, and it gave their reserves back. The slow homes were not yet slow for long enough to be replaced. | A stopgap with a reserve stays until a prompt home has one. | `homes/slow-lenders` |
| After an overload, healthy servers served nothing for a second while two others were silent. | The link passed for one that crawls, and a silent session had the turn. | The wait ends when a list passes that session's bytes in a quarter of the time that such a link would need for the list alone. | `fleets/cut-off-after-long-delays` |

Each rule has a planted bug in `testing/planted/delays.toml`.

**A failed attempt.** We first kept a stopgap only until any home had a reserve. Four of 200 seeds still failed.

**The cost.** A hungry client opens another server up to 0.1 s sooner. A session that waits for its turn wakes every 50 ms.
