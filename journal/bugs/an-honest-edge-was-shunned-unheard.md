# An honest edge was shunned unheard

**Found by** a test that failed about once in 1,500 runs on a busy machine.

**How it showed.** One edge showed a freed name's old binding, and had no bytes for it. An honest edge sent the new bytes, was
shunned for half a minute, and the download failed.

**Cause.** When bytes do not fit an unconfirmed binding, the client asks their sender for the binding before it blames it. If that
edge was resting or looked silent at that instant, the question went to the first edge, whose repeated word convicted the other.

**Fix.** A repeat by the same edge proves no lie. The sender only rests briefly, and is asked again.

**Test.** `an_edge_with_the_new_bytes_is_not_called_a_liar_before_it_is_heard`.

**Cost.** An edge that forges bytes and shows no binding is shunned more slowly, until another edge has confirmed the binding.
Its bytes are refused all the same.
