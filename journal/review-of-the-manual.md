# Review of the manual

A model-run review of 0.5.0 listed 59 places where the manual contradicted itself, or promised less than a user would expect. This is the result for each.
It comes from reading the manual and the code, without new runs.

| Result | Places |
|---|---|
| A fix or an earlier rewrite removed the contradiction. | The options of `salvage --from` (D108), `log.confirmation` (D111), the membership commands (D110), dead clients and mounts (WX6, WX8), signals (WX10), pools after a restore (WX23), `add-nodes` beside a stopped node (WX26), the rollback alert (WX41) |
| The text was imprecise, and now says what the product does. | Unknown outcomes (D4), failure detection (D102, D103), the exclusion (D104), four replicas (D106), invariant I6 (D112), `fs check` (WX2), times (WX5), locks (WX7, WX16), `ETXTBSY` (WX9), shared mappings (WX13), the table of differences (WX15), updates of several steps (WX18), pools (WX19 to WX22), extended attributes (WX27), the API (WX29, WX30, WX32 to WX35), exit codes and `config --update` (WX37, WX38), the compiler (WX44) |
| The promise stands, and an open bug breaks it. The [known issues](../docs/known-issues.md) have it. | 200 ms (D1, WX36: KB17, KB18), aborted updates (D101: SALV1, FORCE1), reverted memory (D105: KB7(e)), ballots (D109: W18), large updates (D113: KB27), many nodes (D114: START1, GROW1), mappings (WX4: W34), `EINTR` (WX12: TRUNC1), races between mounts (WX14), threads (WX31: CL20), buffers (WX39: PX7) |
| A stated limit, on which the manual agrees with itself. It stays. | The memory of `fs check` (WX3), `ESTALE` and `EIO` (WX11), unprivileged mounts (WX17), the size of a pool (WX24), estimates of free space (WX25), old file systems (WX28), the security model (WX40), the checks of `bench` (WX42), what was never run (WX43) |
| It was a bug, which is fixed. | A first scan of `fs check` beside clients was no snapshot ([WX1](bugs/WX1.md)). |
