# A test of fences needed a quick machine

**Found by** a review.

**How it showed.** With a stall of 3 s around its fence, `a_fence_fails_no_publish_of_0_4` saw no refusal, and failed.

**Cause.** A publisher signs from the same moment for only 3 s. After that it asked for a new one, which no fence overtook.

**Fix.** The lab switch `keep-moment` has a command sign its first order from the first moment that it learnt. The test's assertions are unchanged.

**Tried.** Keeping the moment until a refusal as overtaken. A command of 0.4 is given another refusal, and relies on its moment growing old, so it never got through.

**Cost.** None.
