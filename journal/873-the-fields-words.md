# 873. Plainer words for the control plane

**Status:** stands. Earlier entries keep the old words.

A reviewer counted about a hundred private words in the comments, beside 24 in the glossary. These have gone.

| Before | Now |
|---|---|
| founding | history, if it meant the pool's id. The procedure is gone. |
| shelf | forwarding: where the parts are that have left a server |
| guest | moved part. A guest is now only a virtual machine. |
| porter | copier |
| bygone group | outdated group |
| sleeper, among the leader's seats | unknown seat |
| annex | extension of the parcel table |
| toll, roll, card, standby, provisional map | Their mechanisms are gone. |

"Mark" and "stray" still have more than one meaning each.
