# Deltas were deleted for an account that was then refused

**How it showed.** `publisher set --delete-deltas` with a `--spread` that could not be made purged the deltas, and exited 1.

**Cause.** The registry names the deltas before it has tried every other rule.

**Fix.** The command first commits the account's other changes, and only then deletes.

**Test.** `an_account_that_is_refused_for_something_else_costs_no_delta`.

**Cost.** One more commit.

Found by: a tester of the operator's tools.
