"""A Spark map task hangs for ever if the server that it writes to is drained, and loses the task's pages.

Promise (integrations/spark/README.md): "The pool loses what a map task has sent, or cannot finish storing it: Spark
shows the task as killed, and runs it again." A slow or absent pool costs at most `writeTimeout` for each piece.

Symptom: an operator drains a server, and its machine then reboots. A map task had sent that server the first part of
its output. The task never ends and never fails. The pool's other
servers are well.

Cause: a writer on a draining server copies its earlier pages to another server (`place` in
crates/keelring/src/data/parcels/writer.rs). Reading those pages gives `LeaseLost`, at every try. The plug-in takes
that error for a notice that comes only once, and repeats the append without a limit (`past_losses` in
integrations/spark/src/session/mod.rs, called by `append` in store.rs).

--control leaves the drain out.
"""

import json
import threading

from _pool import CONTROL, Pool, main, until
from _spark import Job

PROGRAM = """
spark = start("local[1]")

@F.udf("long")
def gated(id):
    while id == 160_000 and not os.path.exists(DIR + "/go"):
        open(DIR + "/waits", "w").close()
        time.sleep(0.1)
    return id

rows = spark.range(0, 240_000, 1, 1).select(gated("id").alias("id"))
rows = rows.selectExpr("id", "transform(sequence(1, 32), n -> xxhash64(id, n)) as noise").repartition(4, "id")
try:
    report(rows.selectExpr("count(distinct id)", "max(xxhash64(noise))").first()[0])
except Exception as error:
    report(reason(error))
"""


def body() -> tuple[bool, str]:
    with Pool(3, "128MiB") as pool:
        pool.start(("--seats", 64))
        with Job(pool, {}, PROGRAM) as job:
            assert until((pool.dir / "waits").exists, 120), pool.log("spark")[-2000:]

            def home():
                servers = json.loads(pool.run("audit", "--json").stdout)["servers"]
                return [str(n) for n, it in enumerate(servers) if it["pages"] - it["free"] >= 8192]

            (server,) = until(home, 10)
            if not CONTROL:
                pool.run("server", "drain", server, check=True)
            pool.wipe(int(server))
            (pool.dir / "go").touch()
            found = []
            waiter = threading.Thread(target=lambda: found.append(job.report()), daemon=True)
            waiter.start()
            waiter.join(60)
            if not found:
                return True, "the job has neither ended nor failed, 60 s after its task went on"
    return found != [240_000], f"the job gave {found[0]}"


main(body)
