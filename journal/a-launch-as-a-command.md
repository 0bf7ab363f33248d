# A launch as a command

## The question for a cluster

Can the lanes and the trunk stand in for the links on small virtual machines, at the load that each has at full size: 30 players or ten edges on two processors?
And does a launch outlive a lost machine? One machine cannot say, since its loopback loses nothing and it has one clock.
