# The independent check

A model wrote `blackbox/` from the specification and `docs/`, without reading the monitor's source.
[promises.md](../docs/promises.md) describes its faults and checks.
