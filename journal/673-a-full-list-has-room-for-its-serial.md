# 673. A full list has room for its serial

**Status:** stands, and the target is met only by half of the puts. It amends [521](521-a-put-in-three-round-trips.md).

## The problem

A list had at most 256 extents and 1 MiB, and a transfer's last list also carries a write serial or a check. So each whole number of MiB needed one more list, for its last page.
A part of a parcel is exactly 1 MiB. A put of 2 MiB was three lists, and took 5.1 round trips where the aim is four.

## The options

| Option | Verdict |
|---|---|
| Three lists in flight, in place of two | Not built. The emulated node serves a channel's lists in turn, so it would not gain. And more bytes would queue ahead of a renewal on a narrow link. |
| A serial in every list | Not built. Every ninth list would then be a check, where a long write now has one serial. |
| **One more extent of up to 256 bytes, beyond the limits** | Chosen. It deletes the rule that shortened the last list, and raises the wire's version to 10. |

## The figures

`521/run BUILD 10000` times puts on six nodes whose round trip takes 10.4 ms. These are round trips, in one run of 24c1a698 and three of f8412d80 on another machine.

| Put | Least, before | Median, before | Least | Median | Mean |
|---|---|---|---|---|---|
| 1 MiB | 4.0 | 4.1 | 3.0 | 3.2, 3.0, 3.0 | 3.5, 3.4, 3.4 |
| 2 MiB | 5.0 | 5.0 | 4.0 | **4.4, 4.8, 5.0** | 4.7, 4.6, 4.7 |

The mean for 2 MiB was 5.4. **About half of those puts still take a fifth round trip.** We did not trace why. The candidates are the check ahead of every ninth serial, a search for slots,
and a channel's window, which shrinks after a second without use. The node's model also charges each of the two lists a round trip, where a real link would carry them together.
