# A running node lost its congestion control in silence

**How it showed.** `sysctl --system` sets the list of allowed controls, which takes a running node's own off it. Its distant players then got
CUBIC, and `status` said nothing.

**Cause.** A refusal to set the control was ignored, and BBR was tried only by a node that had none of its own.

**Fix.** On a refusal the connection gets BBR, and the node reports that its host lacks the control, with the remedy.

**Test.** `a_control_that_is_no_longer_allowed_gives_way_to_bbr_and_is_reported`. It plays the refusal, since that list is the whole host's.

**Cost.** None. Only a restart brings the control back, as the node has given up its privileges.

Found by: the audit of 0.3.0.
