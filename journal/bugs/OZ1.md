# OZ1: a running exporter called a restored cluster down for ever

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a restore to the same hosts and paths, `/ready` stayed 503 although the cluster committed. New credentials had the same effect.

**Cause.** The exporter compared only the file's managers and nodes, and read its credentials once.

**Fix.** It also compares the cluster id. While no manager leads for it, each poll reads the credentials again.

**Cost.** One new TLS context per poll during such an outage.

**Test.** `test_exporter_follows_a_new_cluster_id_and_new_credentials`.
