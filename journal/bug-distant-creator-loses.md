# A distant creator lost claim after claim

**How it showed.** In seed 100009308 of the suite `groups`, a distant client lost seven claims in a row, and its join took too long.

**The cause.** A name's hash fixes the order in which its creator tries the free entries. A near creator whose name gives the same order takes the first free entry before the distant creator's claim arrives, every time.

**The fix.** After a lost claim, a creator picks the free entry by a hash of the name, the entry and the number of its losses. A random pick would let hundreds of creators of one name claim every entry at once. A tombstone still gives way only when no entry is free.

**The test** is `create_from_afar` in `suites/groups/delays.rs`. Without the fix, the distant creator loses until the table is full.

**The cost.** None for a creator that wins its first claim. Creators of one name that have lost different numbers of claims can claim different entries, of which all but one go into quarantine.
