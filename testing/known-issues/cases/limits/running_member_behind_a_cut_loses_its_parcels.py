"""Promise: "A group lasts while any member runs." A cut may cost time, but never data.

Symptom: a job runs on server 0's machine, with the default keep time. That machine is cut off from the others for 15 s.
The job renews its lease on server 0 all the time, and stays a member. After the cut its group still lives, but every
parcel on the other servers has been freed.

Cause: crates/protocol/src/map/groups/expiry.rs:58-77 lets the visible shares lapse while another share is hidden, on
whose server a member may be renewing.

--control cuts off server 0 alone, with the job on another machine.
"""
from _pool import *


def test(control):
    pool = Pool(3)
    job = Job(pool, "elsewhere" if control else "n0")
    made = job("(made := fill(group := client.join_group('job', timeout=20), servers=range(3)))")
    need(read_all(pool.client(), made) == {"whole": len(made)}, "the parcels are whole at first")
    time.sleep(2)
    cut = pool.net.cut(["n0"])
    time.sleep(15)
    pool.net.heal(cut)
    time.sleep(4)
    seen = job("read_all(client, made, patience=20)")
    listed = job("attempt(lambda: len(group.parcels()))")
    return seen != {"whole": len(made)}, f"after the cut, the running member reads {seen}, and its list gives {listed}"


main(test)
