# A relayed command was refused after a change of key

**Who found it.** An independent test of the fixes to the operator's commands.

**How it showed.** The followers restarted during a change of key. Afterwards an operator who could not reach the leader was told, once in four commands, that the current file lacked the operator's key.

**The cause.** A connection proves the operator's key once, and during a change it proves the old one. A follower's connection from that time outlived `key retire`. The leader refused its next change and closed it, and the follower passed that refusal on.

**The fix.** A warden refuses only the first request of a connection in words. For a later one it just closes the connection. Every sender then asks again on a new one, with the key that it has now. No bytes have changed.

**The cost.** A sender that really lacks the key connects once more before it hears so.

**The tests.** The case `relay_is_refused_after_a_change_of_key`.
