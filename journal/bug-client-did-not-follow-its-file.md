# A running client did not follow its pool file

**Who found it.** An independent test of TLS found the first symptom, and a second reading of the ported tests found the other.

**How it showed.** A client's file was changed to say `tls = true`, and its pages stayed in the clear. A client that was cut off from all its servers lost its pages when all wardens moved, although its file named the new ones.

**Cause.** A client read its file only when it was asked or refused, or had two keys. It then took only the keys, and kept its clear sessions.

**Fix.** At first it read the file every two seconds, which [did harm](bug-client-read-its-file-unasked.md). It now reads the wardens there while it is cut off from everybody. A clear session ends at its next list once the client has read a demand for TLS, and its channels end with it. The client pleads with the wardens of a later list in the file, and with those of the map too, since the file may be ahead of a change that never comes about.

We did not use inotify. A user gets only 128 instances by default, and it sees no change on a network file system.

**What is left.** A cut-off client whose file is not updated cannot find wardens that have all moved. A healthy client reads a demand for TLS only when it is asked to.

**Cost.** A clear session takes an uncontended read lock for each list of the background thread.

**Tests.** The guards `asked_client_ignores_its_demand_for_tls` and `cut_off_client_misses_a_move_of_all_wardens`.
