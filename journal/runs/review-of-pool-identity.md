# Review of pool identity and settings

An independent reviewer read the fixes, and attacked them with real processes over TCP and in the simulator.

| Fix | What was tried | Verdict |
|---|---|---|
| [A namesake's region](../bug-region-of-a-namesake-pool.md) | Every place that opens a session, against a stray region. Strays from a smaller pool. | Running holders keep their pages. But [wardens, `group end` and removals believed the stray](../bug-stray-region-spoke-for-its-server.md), which is fixed. A new client can follow a smaller pool's region although it reaches every server, which is open. |
| [A restored server](../bug-restored-server-answered.md) | The order of the counts, and the sweep, by reading. A restore of the files together with the segment. | It holds for files. A wrong sweep only makes a node refuse to start. A restore with the segment gives a page two holders and lists old parcels, as was known. |
| [Settings after a power cycle](../bug-settings-that-outlived-a-power-cycle.md) | Formats that cannot read a healthy server's settings. | [They founded a second pool](../bug-founding-beside-a-healthy-server.md). That is fixed for a node with another key. With an older pool file, commands now show it, and new clients can still be misled. |
| The same | A founder that dies before it clears the founding word, by reading. | The id is used again only if the first node keeps its memory, is never formatted, and becomes unusable together with all others. This was left. |
| [A command and a successor](../bug-command-struck-the-next-machine.md) | Reading. | No flaw was found. |
| [A stray format, and a slow clock](../bug-stray-format-ended-leases.md) | Reading, and `format_by_a_slow_clock` alone with the planted bug `foundings-look-alike`. | No flaw was found, and that script fails when foundings are not told apart. |
| [A replaced server in the views](../bug-replaced-server-was-shown-as-up.md) | `group end` beside a refused region. | It ended a group in that region, which is fixed. |
| [Two additions](../bug-two-machines-got-one-number.md) | Dead ends of the new refusal, and machines with one machine id and path, by reading. | No loss was found. Such machines share a reservation, so two additions at once can leave the new server refused until it is formatted. |

## Changed tests

- `a_double_hold_between_machines_is_caught` forges the twin's founding, since clients now refuse a twin. Its demands are unchanged, and it is as strict.
- The header's unit test damages byte 48 instead of 32. That is the same field, behind two new words.
- `scripts/guest/systemd/check` has only gained a step.
