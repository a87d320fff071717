# Each end waits for the device that has its address

## The problem

A card with two ports is two devices. When none had the wanted address, Keelring took the first that was up, and kept it.
Scenes in the Soft-RoCE guest, which has four devices, showed three ways into this, and reading showed a fourth.

| Scene | What went wrong | What cures it |
|---|---|---|
| `as_packaged` | A node without `--server` looked for the address 0.0.0.0. | It finds its entry in the pool file. |
| `late_address` | The node started before its address existed. | An address that no interface has is an error. |
| `late_device` | A client chose while its device was away. | After an attempt in which no verb got through, it looks again. |
| `long_reset` | After a reset, the node took another NIC. | A node that had the device with its address accepts no other. |

`scripts/guest/check ports` has the scenes. The stand-in cannot remove an address, so `late_address` runs only in the guest.
`long_reset` uses the stand-in's signal for a reset, so it runs only there.

## Options

- **Never take a device that lacks the address.** This is the simplest rule, and was not built. It would break pools whose handshake
  uses another network than their verbs, such as InfiniBand without IPoIB.
- **Keep that fallback, but leave it when there is evidence of a better device.** We chose this. One gap remains: a node without `--server`
  whose address comes late cannot know that it will come. The packaged unit waits for `network-online.target` for that reason.

## Three related decisions

- **A verb is sent again after "receiver not ready".** A ConnectX gives that answer while it pages memory in, according to public reports.
  We had left `rnr_retry` at 0, so `on_demand` would have broken a connection at each first touch. It is now 7, which has no limit, with a pause
  of 0.64 ms, as in rdma-core's tests. The stand-in now gives that answer too. No NIC has confirmed this.
- **A process's clients share one context on each device.** They opened one for each server, and one user's card is reported to stop at about 4,000.
  A fabric still opens the devices to choose among them, and then drops its context if an equal one works. That keeps one rule for choosing, and saves no time.
  On the stand-in, the clients of one process now also share one device's firmware, so older figures for connecting are not comparable.
- **The node's device is named in its scratch memory.** A longer offer would have changed the wire format, and cost every session the bytes. Only the doctor reads the label.
