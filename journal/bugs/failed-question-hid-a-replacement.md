# A failed question hid a key's replacement

**How it showed.** By reading only. A rerun that finds its names under another key asks whether that key is being replaced. If the request failed, it succeeded and left them under that key, as did that process's later publishes.

**Cause.** Every error counted as "no", and the answer was kept.

**Fix.** The error fails the publish, and nothing is kept. Only a registry that is not upgraded counts as "no".

**Test.** `a_failed_question_about_a_replacement_is_not_taken_for_a_no`, of the decision alone.

**Cost.** Such a rerun fails if the registry goes down just after its commit.

Found by: a review.
