# The systemd units have never run under systemd (open)

Found by an independent reader of the installation steps.

The development machine's first process is not systemd, so the units were only checked with `systemd-analyze verify`. That shows their syntax, but not that the
agent can attach to Cassandra or write `cpu.idle` under them. The README says so. No test can show it on such a machine.
