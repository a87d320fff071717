"""Promise (integrations/spark/README.md): after an early clean-up, a job fails if it would add other rows to a result
that has a part of the earlier rows.

Trigger: that of _slow_reader.py, in a union. See journal/bug-spark-refused-an-unrelated-union.md.

--control leaves the clean-up out.
"""

from _pool import main
from _slow_reader import run

main(lambda: run(in_union=True))
