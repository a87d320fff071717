# 673. A full list has room for its serial

**Status:** stands. It amends [521](521-a-put-in-three-round-trips.md).

## The problem

A list had at most 256 extents and 1 MiB, and a transfer's last list also carries a write serial or a check. So each whole number of MiB needed one more list, for its last page.
A part of a parcel is exactly 1 MiB. A put of 2 MiB was three lists, and took 5.1 round trips where the aim is four.

## The options

| Option | Verdict |
|---|---|
| Three lists in flight, in place of two | Not built. The emulated node serves a channel's lists in turn, so it would not gain. And more bytes would queue ahead of a renewal on a narrow link. |
| A serial in every list | Not built. Every ninth list would then be a check, where a long write now has one serial. |
| **One more extent of up to 256 bytes, beyond the limits** | Chosen. It deletes the rule that shortened the last list, and raises the wire's version to 10. |
