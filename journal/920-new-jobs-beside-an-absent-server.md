# New jobs run while a server stays away after a cold start

## The problem

A power cut is to need no operator, even if one server stays away. We wrote that as a play, `groups/power-cut`. The wardens went on, formatted the blank servers, and let new jobs join and seal.
But every list and every close waited for the absent server, because nobody had read its shares. So no job that lists its parcels could run until an operator removed that server.

## The options

| Option | Gain | Price |
|---|---|---|
| Every list and close waits for every survey. | A forgotten group on the absent server never passes for new. | No job runs without an operator. |
| Only groups from before the cold start wait. **Chosen.** | New jobs run. | That of [rule 7](712-a-model-of-the-plain-cold-start.md), and only after a start without a proof. |
| The same, but only for a proven log. | No price. | A power cut leaves no proof. |

A group that was made since the cold start has no share on an unsurveyed server, since none is opened there. That server can only have an earlier group of the same name, and a proven log knows all of those.
After a start without a proof, it has one only if the disks have also gone back without a sign. It is then ahead. From the moment that the wardens see that, new groups wait too.

## What else the plays found

- A rebuild ended every group that had no live share, since its close might have been forgotten. That struck a running job which had joined after the cold start and had sealed nothing yet. Such a group now needs no proof.
- **A pool of two servers still needs the absent one, or an operator.** The leader formats the blank server, but cannot stamp it, because the absent server could vouch for its earlier region.
- A member's chosen lease is now in the log. So wardens that have forgotten a member's exit keep its groups for that lease, unless they saw its process end. They cannot tell it from a member whose seats went with a server's memory.

**A wrong guess.** We expected the old plays to keep catching their planted bugs. Four did not. The leader now decides before it commits, so a commit that is held up can no longer be overtaken, and those races needed new plays.
