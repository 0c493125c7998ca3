# Cancelling an update

## Problem

After the mount has answered an interrupted call, the library kept retrying its update, which could then undo a later call ([OPEN4](bugs/OPEN4.md)). The mount must stop it, and must know whether
to answer `EINTR` or `EIO`.

## Decision

A `Cancellation` is inherited by awaited tasks, as a `Trace` is, so no operation has a new parameter. It covers only the minitransactions that count as an update of an inode, and lock grants.
Cancelling everything was rejected: a cancelled close or removal leaves a hold that only a sweep of all groups finds.

A check between attempts is not enough, because the client repeats a minitransaction by itself until its timeout, and a session has no call to stop that. A cancellable update
therefore gets a timeout of 1 s, and the library sends it again. Its state is `kSending` meanwhile, and the mount delays its reply. The end of that timeout revokes an attempt that is still collecting votes,
so on a slow link it could revoke all of them; it doubles after each unknown outcome.

A `cancel` call of the session would remove that second. It was not built, because it changes the public client API and the proxy's protocol for one caller.
