# KB29: a hot compare loses goodput under overload

Listed among the known limits of 0.3.0 by a model-run review. Unchanged.

The question was whether aborts and retries cause the loss. `bench hot --scenario compare --nodes-per-update 3 --clients 96
--timeout 700ms` ran twice with `--depth 512 --rate 7000` for 4 s, on a machine with a load average near 40. It committed 148 and 87
updates/s, against 408 to 1,195 in a closed loop.

A commit took 2.3 attempts. For about 28,000 timed operations per run, node 0 counted 32,400 and 37,647 failed compares, and 0 and 222 forced
aborts. That is little more than one failure per operation, so there is no abort storm. What does cause the loss was not found.
