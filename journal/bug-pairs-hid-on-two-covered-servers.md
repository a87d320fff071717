# Confirmed pairs hid on two covered servers

An independent test of the core found it. One server was cut off from the wardens, and 20 s later another. A writer reached only those two and the wardens, and had 40 pairs confirmed. Another client's list had none of them and no error, even after both servers' removal.

**Cause.** A silent server is *covered* once all its copies have been replaced, and lists then skip it. A sealer must report each covered server that it uses. It took those from the maps on its roots' servers, and no map there named the second server. So it reported only the first. The leader saw one unseen server, which can hide no pair, and covered it again.

**Fix.** The wardens' reply to a report has their current map, and the sealer checks its other servers against that.

That alone is not enough. The leader can cover the first server again between two reports, and then the second. So a sealer that has reported several servers asks for the group's record, and repeats its reports until one record has none of them covered. From then on, neither can be covered without a survey of the other. One change that uncovers several servers would be simpler, but it would change the bytes of the log.

**Cost.** A seal that uses no silent server pays nothing. One that uses a single silent server now reports it once, where it did so for each root. One that uses several pays one more request. A report that the wardens refuse now fails the seal.

**What is left.** A sealer that dies before its reports leaves an unconfirmed pair on covered servers. A list on the sealer's side of the cut can show that pair, and a list on the other side lacks it.

**Tests.** `seals/two-covered-servers` catches `old-map-names-all-covered-servers`, and `seals/covered-again` catches `servers-are-uncovered-in-turn`. The second race first seemed not to exist. The sealer must be held at one particular message, and for longer than the mover's pause of up to 30 s. The first tries had one seed for that message, and it passed.
