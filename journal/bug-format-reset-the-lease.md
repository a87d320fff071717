# The advised format after a power cut reset the pool's lease and seats

**Who found it.** An independent test of the operator's tools.

**How it showed.** A pool with a lease of 120 s and 200 seats came up blank, and the operator ran `keelring format`, as the guide said. The pool came back with 30 s and 4,096 seats. A client that was paused for 45 s then lost its pages.

**The cause.** The command took those settings only from a server that could be read and was not being formatted. Without one, it used the defaults of a new pool. So a format of a whole intact pool reset them too.

**The fix.** The command now also reads the servers that it is about to format, even if their last format was interrupted. If none can be read, and the wardens have ever recorded a format, it refuses unless it is given both `--lease-s` and `--seats`. The leader's line about a blank server now has the values.

The wardens' log has each geometry, and the better fix is to ask them. No request returns it, and a new request needs a new level. We rejected two ways around that: to parse the settings out of a refusal's words, and to store them in the pool file, which may be an old copy.

**The cost.** A script that formats a wholly blank pool again needs the two flags. A quarantine other than the default must be named too, and the command cannot tell if it is not.

**What is left.** A server that is upgraded late, after `upgrade --lost N --lease-s 120`, still gets the default lease unless the flag is repeated. `doctor` warns of that.

**The tests.** `a_repeated_format_never_resets_the_pools_settings`, and the case `format_of_blank_servers_resets_the_lease`. Older tests that format a wholly blank pool again now give both flags.
