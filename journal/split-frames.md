# Frames that a card splits

The XDP filter declared that it takes frames in several buffers, but read only the first. With jumbo frames mlx5 leaves that buffer empty, so all junk passed while the gauge said that the filter was on.
Helpers can read any buffer, but each read is then a call, so frames in one buffer should stay on their own path.

| Option | The verifier's steps on Linux 6.12 | Verdict |
|---|--:|---|
| Before | 104,926 | |
| The rules twice in one program, once for each way to read | 183,207 | Past our bound of 120,000 |
| Each read tries the first buffer, and then the helper | Refused | Linux 7.3 took it |
| **A second program, reached by a tail call** | 102,831 and 91,702 | Chosen |

The kernel empties the map of a tail call once no process has it open, so nodes that share a filter pass that map on too. Other frames pay for one more helper, which gives their length.
A split frame is never handed to a helper core. No real card was used: the test splits random frames after 14 to 103 bytes, and compares each verdict and reply with the rules'.
