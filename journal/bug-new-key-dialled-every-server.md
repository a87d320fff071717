# A new key made each client dial every server

**Who found it.** A review of all the places at which a client dials.

**How it showed.** In a pool of 48 servers, each client dialled all of them at every step of a change of key. Such bursts have cost busy machines their leases.

**Cause.** A client shows a new key to the nodes, so that its sessions outlive the old one. It did so at every node, and through a queue of its own.

**Fix.** It shows the key only where it has a session, and those dials wait in [its one queue](one-queue-for-dials.md). Any other node sees the key in the next handshake. A warden still dials every server, since it has a session with each.

**Cost.** Those few handshakes now run on the background thread.

**Test.** The guard `change_of_key_dials_every_server`.
