# Wardens went on governing a founding that was gone

**How it showed.** An independent check killed `keelring format --force` under a running warden, ran it again, and started a second warden at once.
In about one pool of three, every later command found all servers to be of another founding, and yet said that its change had taken effect.

**The cause.** The second format found no roll, and founded the pool anew. The new warden adopted that founding, and then joined the old warden, which had written its own roll back.
The old leader takes over only regions that no wardens have adopted. It compared foundings only at a cold start, and none ever came.

**The fix.** A leader that meets another founding's governed map makes the check of a cold start at once. It adopts that map only if every server has left its own founding, and none is silent.
Making the old leader step down would have needed a second path into the cold start, which is the riskiest code that we have.

**The test.** Seeds 4 to 7 of `foundings/earlier-pool` fail without the fix.
