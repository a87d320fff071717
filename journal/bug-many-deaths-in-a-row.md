# Many deaths in a row make pages late

**Who found it.** That was not recorded.

Both of these bugs are open. They were listed as limits until a review compared those limits with the promises. Neither loses a page.

**Reclaimers that die.** A reclaimer holds a dead client's seat under a short lease of its own, and the next one must wait for that to end. So each death costs up to a second, and the 5 s allow for two. A shorter lease would only move that number, and would take the seat from slow reclaimers. The test is `many-reclaimers-die-in-a-row`.

**Givers that die in mid-commit.** A dead giver's WRITEs may still land in the slots that it has claimed, so those stay out of use for a quarantine. If such slots fill the ring, returns wait. The test is `dead-givers-block-the-ring`, in which three clients a second die beside a ring for 1,024 pages.
