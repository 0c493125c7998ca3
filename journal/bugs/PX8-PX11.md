# PX8, PX11: proxies took a slow link for a dead one

**Found by** an independent model-run test of the proxy and the transport.

**How it showed.** At 1 Mbit/s, a read of 1 MiB needed six attempts. At 30 Mbit/s, twenty writes of 1 MiB caused four to eight failovers. Direct connections had neither problem.

**Cause.** Pings and pongs share the link with data, and wait behind it. The receiver of a transfer counted only pongs as progress, and sent nothing before 256 KiB had arrived, so each end took the other for silent.

**Fix.** Each 8 KiB of received data counts as a pong, and is answered like a ping unless the link already has output queued.

Counting every frame was rejected: a primary that can send but not receive would hide that behind its heartbeats. Flow control soon stops bulk data in that case.

**Cost.** At most one frame of 9 bytes per 8 KiB received. Not measured by itself.

**Test.** `ArrivingDataIsNoSilence` and `ReceiverOfASlowTransferAnswersWithoutAPing`.
