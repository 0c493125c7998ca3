# OPER4: replacing every host changed the default proxy port

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The proxy of the third new host listened on 7400, and the others on 7399.

**Cause.** The default is the cluster's lowest port minus 1, and each move raises a manager's port.

**Fix.** The managers' `former_addresses` count too.

**Cost.** None.

**Test.** `ProxyPortTest.DefaultOutlastsTheMoveOfEveryManager`.
