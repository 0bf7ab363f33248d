# Another game got the choice of parts

**How it showed.** After `update --replace`, the new game lacked a default part, and had one that nobody had chosen for it.

**Cause.** The record's choices went by the parts' names alone.

**Tried, and undone.** A release with another label or publisher started with its own defaults. But the same game has those too, after a move or a new label, and its players then lost their language.
A preload also took the old choice, and the launch downloaded the defaults. Both are worse than the fault, which `--with` and `--without` mend.

**Test.** `a_game_that_replaces_another_does_not_get_its_choice_of_parts` is expected to fail.

Found by: a tester of the clients.
