"""The faults. Each is a generator that injects, yields while the fault lasts, and then heals."""
