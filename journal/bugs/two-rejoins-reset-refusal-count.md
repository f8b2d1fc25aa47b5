# Two voters that the writer could not connect to never rejoined

**Found by:** an independent tester (a model), voters.

**How it showed:** Both restarted together and were still out after 60 s. One more crash then stopped reads and writes.

**Cause:** A voter asks other members after three consecutive refusals for lack of a connection. The two requests
collided, and the refusal for that reset the count.

**Fix:** Other refusals leave the count unchanged.

**Cost:** None known.

**Tests:** `test_two_voters_rejoin_although_writer_cannot_connect`.
