# PD9: the rollback alert was silent after an outage of over five minutes

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** A client got a rollback notice after an outage of 6 minutes, and "Work was rolled back" did not fire.

**Cause.** A node without a primary has neither series of the alert, so its 5 minutes held no earlier sample.

**Fix.** The alert fires unless a sample of the day before those 5 minutes already had the same `last_rollback_epoch`.

**Cost.** After a day without samples, it also fires once for an older rollback.

**Test.** `test_rollback_alert_spans_an_outage` checks the expression on synthetic series, and `test_rollback_alert_fires_after_a_power_loss` on the exporter's scrapes.
