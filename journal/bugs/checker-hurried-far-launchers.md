# The checker gave far launchers less time than a denial takes

**How it showed.** In `lab check --seed 9201 --apart 400 --regions 3`, one launcher timed out on every absent release, and never got "not found".

**Cause.** Every launcher had a time-out of 3 s. That one goes by HTTP to an edge outside the leader's region, so its first look-up takes about
eight round trips: two to connect and upgrade, and two to ask for a bulletin and an entry, behind each of which the edge waits for the registry.
Nothing in them is progress. `get` then asks whether the name is a channel, with a new time-out.

These are six gets of an absent name each, in that run's network:

| Edge and way | Seconds with a time-out of 20 s: 0.3.0; 0.3.1 | Timed out at 3 s: 0.3.0; 0.3.1 |
|---|--:|--:|
| `edge-0`, direct | 4.1-4.5; 4.1-4.5 | 0; 0 |
| `edge-0`, HTTP | 4.5-4.9; 4.8-4.9 | 1; 1 |
| `edge-1`, direct | 5.0-5.2; 4.9-5.3 | 3; 3 |
| `edge-1`, HTTP | 5.2-5.7; 5.3-5.7 | 6; 6 |

So the launcher is no slower than 0.3.0's, and says truly that it timed out. The default is 20 s, and no promise is shorter.

**Fix.** Launchers get ten round trips if that is over 3 s: 4 s at 400 ms, at which none of 80 gets timed out. What they must have done within 20 s
of healing is unchanged. A first fix gave them 6 s at any distance, which loosened the nearer runs.

**Test.** That seed.

Found by: the promise check.
