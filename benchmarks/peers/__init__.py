"""Other systems running the transaction of `minitx bench kv`."""
