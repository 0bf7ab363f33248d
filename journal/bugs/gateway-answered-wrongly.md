# A gateway gave wrong answers, or none

**How it showed.** It went on taking a removed key's tokens, took a token for `//` as one for everything, and ignored `If-Match`.
A refused client got a broken pipe. The second of two gateways with add-only keys answered 409 to the same bytes.

**Cause.** Keys were read once. A folder's length was tested before its slashes were trimmed. The connection was closed with the
body unread. The loser of a race looked as if it signed a name again.

**Fix.** The files of keys are compared every second. `If-Match` gets 412. A closing connection is drained for up to 30 s. A
publish that an add-only key loses is tried once more, and finds the name published.

**Test.** `tests/cluster/publishing/ingest/refusals.rs`, `a_token_holds_only_for_its_folder_its_time_and_uploads`.

**Cost.** A refused body is read, unless the client sent `Expect: 100-continue`.

Found by: testers of outside standards, of publishers' rights and of the clients, and public reports.
