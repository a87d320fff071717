# A stand-in was dialled without a pause

**How we knew.** `homes/operations` broke no promise, but took over eight minutes. Two of its 100 seeds had all that time.
In seed 37, one client opened 50,907 sessions with a blank server in 0.4 s.

**The cause.** While all of a client's homes are late, four other servers stand in. One that refused was dropped at once, so its driver ended.
The failure and the pause between dials both end with the driver, so the next review chose the same server again.
Until stand-ins were made to leave as soon as the homes answer, an invitation had kept the driver alive.

**The fix.** A stand-in that is down is kept but not counted, as a home that is down is. The two seeds now take 0.15 s each.
`homes/blank-stand-ins` counts the dials, and catches `failed-stand-in-is-forgotten` on each seed.

**The lesson.** We first blamed a busy machine. A scene that has become slow is a finding: the checker has no limit on dials.
