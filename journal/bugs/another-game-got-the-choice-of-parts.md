# Another game got the choice of parts

**How it showed.** After `update --replace`, the new game lacked a default part, and had one that nobody had chosen for it.

**Cause.** The record's choices went by the parts' names alone.

**Tried, and undone.** A release with another label or publisher started with its own defaults. But the same game has those too, after a move or a new label, and its players then lost their language.
A preload also took the old choice, and the launch downloaded the defaults. Both are worse than the fault, which `--with` and `--without` mend.

**Fix.** The choices lapse only if both games have labels, these differ, and the install does not follow the channel. A move to another publisher keeps the label, and so the choices.
A preload and the list of parts ask the same question. With no label, nothing says that it is another game, and the choices stay.

**Test.** `a_game_that_replaces_another_does_not_get_its_choice_of_parts`.

Found by: a tester of the clients.
