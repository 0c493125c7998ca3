# Following the manual literally

The tests start clusters as root, from the build directory, so they cannot show whether the manual's commands work. A model that had
not yet read the server's source followed `README.md` in a fresh clone, and `docs/deployment.md` on three servers and one client host.
Each host was a network namespace with its own overlay of `/usr`, `/etc` and `/var`, in which the package was installed.
`runuser` stood in for `sudo`. systemd was not running, so the units were enabled but not started, and their commands ran by hand as `minitx`.

| Step | What happened | Change |
|---|---|---|
| `scripts/demo` | It passed, but the build printed a false g++ warning about an empty vector in `heap_trimmer.cc`. | The function returns early for an empty range. |
| Copying the files | The page had a table and no commands. After a plain `cp`, `format` failed with "Permission denied". | The page has the commands. |
| A client host | The page asked only that the application can read `client.pem`. The proxy runs as `minitx`, and exited. Under systemd it would restart forever while clients used direct connections, which a small test does not reveal. | Both get access, and the check includes the proxy. |
| `minitx up` on the first host | It printed "unavailable" and 17 problems, which looks like a failure. The page did not say which user runs it. | The page says both. |
| `minitx status --check` | It failed for an ordinary user, who cannot read `cluster.pem`. `sudo` also drops `MINITX_CLUSTER`. | The command has `sudo -u minitx` and `--cluster`. |

The README's Python example, `cpack`, installing and purging the package, and a client built with `pkg-config` worked as written.
