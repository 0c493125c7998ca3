# PLT4: an etcd endpoint whose IPv6 address has a letter never connected

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** With `https://[fd00::1]:2479`, no manager ever led.

**Cause.** The URL parser of cpp-httplib 0.11 allows only digits between brackets, and otherwise takes the whole URL for a host name.

**Fix.** The gateway splits the address itself, as it already did to validate it, and gives the library the host and the port.

**Cost.** None.

**Test.** `ConnectsToAnIpv6AddressWithLetters`.
