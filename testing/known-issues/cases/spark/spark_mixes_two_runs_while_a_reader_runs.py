"""After an early clean-up and an executor's death, one result has rows of two runs of a shuffle.

Promise (integrations/spark/README.md): a job fails if it would add other rows to a result that has a part of the
earlier rows.

Symptom: in the scene of _slow_reader.py, the result lacks some ids, and has others twice.

Cause: for a cache with no block left, `keepApart` asks only about the stage's finished tasks.

--control leaves the clean-up out.
"""

from _pool import main
from _slow_reader import run

main(lambda: run(in_union=False))
