# `key undo` brought a name back in front of a channel's file

**How it showed.** A stolen key retired a name. Another key made its folder a channel, and was later replaced. `key undo`
of the first brought the name back, and HTTP gave its bytes for the release's file.

**Cause.** The leader lets a name back under a channel that any revoked key moved last, since an undo may need it in order
to move that channel back. The command did not ask about the channels that it leaves where they are.

**Fix.** It does, and lists such names as obstacles. The others come back.

**Test.** `undoing_a_theft_lets_no_name_back_in_front_of_a_channel_that_stays`.

**Cost.** One more question, if a name is under such a channel.

Found by: a tester of the registry.
