# 511. Two whole copies, and no erasure codes

## The problem

Two copies cost twice the memory. A code with four data shards and one of parity survives the same single loss with a quarter more.

## The options

A prototype stored each shard as a parcel on one server, above the public API of `325c1a76`. Six TCP nodes and the client shared five cores of a noisy machine.
The figures are GB/s for two threads, medians of five runs. Small transfers varied twofold.

| Scheme | Memory | Put 8 MiB | Read 8 MiB | Put 64 KiB |
|---|---|---|---|---|
| one copy | 1 | 2.33 | 2.63 | 0.08 |
| **two copies** | 2 | 1.37 | 2.84 | 0.06 |
| 2+1 XOR | 1.5 | 1.64 | 3.57 | 0.06 |
| 4+1 XOR | 1.25 | 1.39 | 3.07 | 0.04 |

The codes alone ran at these GB/s of the user's bytes on one core, from 2+1 to 8+2. A decode lacks one data shard.

| Code | Encode | Decode, 256 KiB shards | Decode, 4 KiB shards |
|---|---|---|---|
| reed-solomon-simd 3.1 | 7 to 14 | 1.5 to 1.8 | **0.03 to 0.15** |
| ISA-L 2.30, in C | 6 to 12 | 9 to 11 | 6 to 9 |
| plain XOR | 10 to 15 | the same | the same |

## The choice

Arithmetic is not the obstacle, and XOR suffices for one loss. The rest decided:

- 4+1 needs five racks to put and six to repair. Tidewell has four servers.
- It needs five seals for each part, so small puts were the slowest.
- A read that avoids a slow server needs four READs in place of one, and a repair reads four bytes for each that it restores. The leader's link [bounds repairs](510-the-leader-moves-parts.md) already.

We expected Reed-Solomon in pure Rust to be usable for single pages. Its decoder was about a hundred times slower there than ISA-L's.
