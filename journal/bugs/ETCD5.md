# ETCD5: after a restore of etcd, a deposed leader's compare-and-swap could succeed

**Found by** an independent model-run reading of the code, and reproduced on a real etcd.

**How it showed.** A store that had last written revision 2 succeeded again after etcd had lost its data and another store had written revision 2. A paused leader would so confirm its outdated ballots.

**Cause.** The compare-and-swap compared only the revision, which a restored etcd issues again.

**Fix.** Each write stores a random value in the version key, and the next one compares it too.

**Cost.** 16 bytes per write.

**Test.** `EtcdStateStoreTest.ReissuedRevisionAllowsNoSwapOfAnEarlierWriterOrReader`.
