"""A node leaves a file alone that is not its own, as it does for the region and its `.witness`.

Symptom: with `--region X`, a start silently replaces a user's file `X.run` with an empty one.
Cause: `Run::begin` in node/src/region/stops.rs removes the token unseen. --control names the file `X.sh`.
"""
from _volumes import *

def test():
    pool = Pool(1, size="32MiB", start=False)
    (file := pool.dir / ("region0.sh" if CONTROL else "region0.run")).write_text("precious")
    pool.start_node(0, may_refuse=True)
    return file.read_text() != "precious", f"the file holds {file.read_text()!r}"

main(test)
