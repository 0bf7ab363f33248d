# A restored lone replica can wait as after a reboot

**Shows:** on a busy machine `after_a_restore_only_the_trees_that_the_backup_lacks_are_collected` failed once, and passed in 24 copies afterwards.
The restored replica said that it had had a reboot or another disk, and waited. Nothing was lost.

**Cause,** by reading and not proved: each replica that starts removes the seals of data folders that are gone. If it is held up between seeing that and removing the file,
a restore may have put a new seal there. That needs several replicas on one host, under one user.

**Still open.** No fix was tried, and no test shows it steadily. The sweep could spare seals that were written lately.

Found by: the test suite.
