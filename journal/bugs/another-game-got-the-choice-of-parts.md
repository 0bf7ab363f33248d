# Another game got the choice of parts

**How it showed.** After `update --replace`, the new game lacked a default part, and had one that nobody had chosen for it.

**Cause.** The record's choices went by the parts' names alone.

**Fix.** A game that is certainly another starts with its own defaults. Where it only may be, the choices stay, since a launcher may always give `--replace`.

**Test.** `a_game_that_replaces_another_does_not_get_its_choice_of_parts`.

**Cost.** None.

Found by: a tester of the clients.
