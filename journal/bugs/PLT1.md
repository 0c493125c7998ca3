# PLT1: no manager led after an etcd with authentication was restored

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** Each manager logged a read timeout every 2 s, and a killed primary was never replaced.

**Cause.** A token of etcd names a Raft index, and etcd holds a request until it has reached that index. The managers dropped a token only after an HTTP error of class 4.

**Fix.** They drop it after every failed request.

**Cost.** One authentication per failed request.

**Test.** `AuthenticatesAgainAfterATimeout`.
