# New directories while a node is down

## Problem

A new directory goes to a random node. With one of ten nodes down, 3 of 40 `mkdir` calls chose it and timed out, and `df` failed.

| Option | Verdict |
|---|---|
| Send the update with a short timeout, and then try another node | Once a silent node may have the items, the outcome is unknown until it returns. |
| Ask the client for the state of its connection | Connections open on first use, so a new process knows nothing and would put every directory on the parent's node. An idle connection to a frozen node also looks healthy. |
| Take the first of several nodes to answer | It favors near nodes, for data that stays for years. |
| **Read one byte of the chosen node first** | One more read per `mkdir` without a `node_id`. After 250 ms without an answer, the node is left out for 5 s. |

After four draws the directory stays on its parent's node, so a wrong suspicion costs only balance. A node that stops between the read and
the update still delays that one call. `get_usage` asks the nodes of its sample in the same way, with 2 s, and extrapolates from those that answer.
