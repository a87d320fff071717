# A transparent proxy's end passed for its client's

**Who found it.** An independent test of what the code assumes about Linux.

**How it showed.** A proxy kept the client's address and port, and stopped while the client was paused for 10 s. The client lost its pages, under a lease of 30 s.

**Cause.** A warden believed a FIN if both ends saw the same addresses.

**Fix.** A proxy makes a TCP connection of its own, with options of its own. So a client announces segments of 777 bytes in the SYN of its connection for pleas, and the warden asks its kernel for that size. Routers only lower the size, and not so far. The warden demands this from level 14 on, and treats older clients as before.

| Other signs | Why not |
|---|---|
| The sequence numbers | Reading them needs `CAP_NET_ADMIN`. |
| TCP's timestamps | Their offset comes from the addresses and a secret of the kernel, so a proxy on the client's machine can have the same. |
| A byte of urgent data | A firewall that clears the flag would put that byte into TLS's stream. |
| A last message as the process ends | A killed process runs no code, and Linux holds corked bytes back for only 0.2 s. |

Those four were only thought through.

**A mistake in that fix.** A SYN cookie rounds the size to 536 bytes, or to 1,220 over IPv6. An independent test found that a warden with `tcp_syncookies=2` therefore saw no client's end. Such a warden now takes the rounded size for a signature. Other wardens do not, since a proxy on a narrow path has that size too.

**What is left.** With that setting, a proxy whose segments are under 1,300 bytes, or 1,420 over IPv6, passes for a direct connection. So does one that also copies the segment size, on any machine, and any transparent proxy in front of a client or warden of level 13.

**Cost.** The handshake takes a few more segments. During a flood of connections a warden answers with SYN cookies, and a client that connects then has its pages wait for its whole lease after a kill.

**Tests.** The guards `transparent_proxy_ends_a_paused_client` and `syn_cookies_hide_a_clients_end`, and `only_a_signed_connection_arrives_signed`. The guard `one_lost_probe_hides_a_paused_clients_end` shows that a direct FIN still counts.
