# Notes go unread when the wardens reach different servers (open)

**Who found it.** An independent test of [the notes](bug-renewing-client-lost-a-lease.md).

**How it shows.** Two of three wardens cannot reach server 0, and the third cannot reach server 2. A client reaches only server 2, and leaves its notes there. It loses its pages on server 0, as it did before there were notes. The case is `notes_go_unread_by_wardens_without_the_server`.

**Cause.** A warden reads notes only for seats that it sees late itself, but it votes on any seat.

**Why it is open.** A warden would have to read a client's notes when it is polled, or always. Neither was tried. The manual now says that most wardens must reach both servers.
