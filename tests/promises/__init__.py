"""Black-box check of the promises in docs/guarantees.md. See docs/promise-check.md."""
