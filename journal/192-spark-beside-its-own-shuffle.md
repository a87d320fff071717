# Spark beside its own shuffle

**Status:** `scripts/spark bench` has not yet been run on a quiet machine.
