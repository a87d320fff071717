# A flipped bit in the settings word hid a server's free pages

**Found by** an independent test of restores and damage, which flipped one bit of a running node's region.

**How it showed.** The word said "removed". A lone client got 30,904 of 46,356 pages, and was told that the pool was empty. `doctor` and `audit --repair` passed.

**Cause.** The leader compared the server's copy of the map with its own, but never the word's state with that copy.

**Fix.** If just one of the two says that the server lends pages, the leader stores the copy again. It looks whenever the word changes, so that takes about half a second. A draining server that says "removed" is left alone, since that is a step of its removal.

**Cost.** None while they agree.

**Tests.** The scene `groups/flipped-settings-word`, with a planted bug, and the case `flipped_settings_word_hides_free_pages`.
