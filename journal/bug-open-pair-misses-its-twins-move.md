# An open pair could not be read after its twin had moved

**Found by** an independent test of the clients. After a drain, one server's death failed open readers of pairs with `Unreachable`. Spark stalled for 46 s, and repeated map tasks.

**Cause.** A plan was loaded again only if the shelf of the copy that it reads had changed. It kept the twin's old server, which was gone and so never the better choice.

**Fix.** A pair's plan is loaded again after any change of the shelves. Comparing only the twin's shelf would miss a plan that was made while there was no twin.

**Cost.** The first read of an open pair after such a change reads its parts again, which is one round trip for each level of links.

**Test.** `open_pairs_outlive_a_server_after_their_twins_have_moved`, with the planted bug `open-pair-misses-its-twins-move`.
