# `overlay expel` counted a replica that was cut off

**How it showed.** One of three replicas could not reach the others, and the operator could reach no admin port. Expelling a
second exited 0, and delivery stopped.

**Cause.** A replica whose health could not be read counted if its publish port showed its key.

**Fix.** It must also answer a question over that link, one which any replica answers once a leader has confirmed its state.
Naming a leader is not enough, since a replica remembers one that it has lost.

**Test.** `a_cut_off_replica_does_not_count_though_its_health_cannot_be_read`.

**Cost.** Two round trips. A replica of 0.2 knows no such question, so it counts if it names a leader.

Found by: a tester of the operator's tools.
