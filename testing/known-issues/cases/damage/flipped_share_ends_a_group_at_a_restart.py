"""Promise: pairs outlive any one server, and a group lasts while a member runs.

Trigger: while the wardens restart with intact disks, one bit turns a share's word from live into free on one server of
three. See journal/bug-flipped-share-word-ended-a-group.md.

Control: no bit flips.
"""

from _pool import main
from flipped_share_ends_a_group_of_pairs import test

main(lambda: test(restarts_wardens=True))
