# A healthy client read its pool file unasked

**Who found it.** An independent test of [the fix that made clients follow their files](bug-client-did-not-follow-its-file.md), before its release.

**How it showed.** In three ways:

- A program connected by `/dev/fd/N`, and closed that file. A later pipe got the number, and delivered only 1,185 of its 2,000 rows.
- A file from before a change of key was put back. The client took the retired key, and lost its pages at the next restart of its node.
- The file lay on a FUSE mount that hung. SIGKILL could not end the client, so its pages stayed for the whole lease.

**Cause.** The client read the path every two seconds, whatever that had become.

**Fix.** That timer is gone. As in the last release, a client reads its keys when it first meets a server, when it is refused or asked, and while it has an old key. It has one new cause: all its renewals are late, and it reaches no warden. It then takes only the list of wardens, since a mere restart of the pool must not make it take an old key. Only a regular file is read again.

**What was open again.** A running client noticed `tls = true` in its own file only once it had such a cause, until [a later fix](bug-client-ignored-its-demand-for-tls.md). It still notices a new key only then. `keelring key status` gives it such a cause.

**What is left.** A client that has a cause can still take an outdated key, or hang on its file system.

**Cost.** A client that is cut off from everybody parses its file about every 1.4 s. A healthy one starts no thread.

**Tests.** The guards `client_eats_the_programs_pipe`, `old_file_takes_a_running_client_back` and `hung_pool_file_hides_a_clients_end`.
