"""An executor is cut off from a pool so large that each client has sessions with only some servers."""

import asyncio
import contextlib
import functools
import threading

from harness import PORT, Pool, eventually, failure
from row_checks import NOISE, sql_on, wait_until_used
from scenario import KEEP_SHUFFLES, say


class Relays:
    """A relay for each memory node. `text` is a pool file that names them."""

    def __init__(self, pool: Pool) -> None:
        self.host, self.text, self.is_cut = pool.host, pool.file.read_text(), False
        self.loop = asyncio.new_event_loop()
        self.ends: list[asyncio.StreamWriter] = []
        for port in range(PORT, PORT + pool.servers):
            own = port + pool.servers + 1
            self.text = self.text.replace(f':{port}"', f':{own}"')
            connect = functools.partial(self.connect, port)
            self.loop.run_until_complete(asyncio.start_server(connect, self.host, own))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def connect(
        self, port: int, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter
    ) -> None:
        from_node, to_node = await asyncio.open_connection(self.host, port)
        self.ends += to_client, to_node
        await asyncio.gather(self.carry(from_client, to_node), self.carry(from_node, to_client))

    async def carry(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while not self.is_cut and (data := await reader.read(1 << 16)):
                writer.write(data)

    def cut(self) -> None:
        self.is_cut = True
        self.loop.call_soon_threadsafe(lambda: [end.close() for end in self.ends])


def cut() -> None:
    settings = KEEP_SHUFFLES | {
        "spark.keelring.readTimeout": "4s",
        "spark.keelring.writeTimeout": "4s",
        "spark.sql.shuffle.partitions": 2,
        "spark.sql.autoBroadcastJoinThreshold": -1,
    }
    with Pool(16, servers=32) as pool:
        pool.start("--never-restored")
        relays = Relays(pool)
        with sql_on(pool, "local-cluster[1,1,1024]", settings) as app:
            wait_until_used(app)
            joined = app.spark.range(0, 400, 1, 2)
            for number in range(16):
                table = app.spark.range(0, 6000 + number, 1, 1).selectExpr("id", f"{NOISE}{number}")
                joined = joined.join(table.repartition(2, "id"), "id")
            query = joined.selectExpr("hash(*)")
            right = sorted(query.collect())
            servers = {server for shuffle in app.shuffles() for server in app.servers(shuffle)}

            # The executor that reads has written nothing, and so has few sessions.
            pool.file.write_text(relays.text)
            app.scala.killAndReplaceExecutor("0")
            eventually(lambda: app.executors() == ["1"], "a new executor runs")
            wait_until_used(app)
            relays.cut()
            app.may_lose_outputs = True
            assert sorted(query.collect()) == right and len(right) == 400
            ends = filter(failure, app.task_ends())
            attempts = {(end["Stage ID"], end["Stage Attempt ID"]) for end in ends}
            assert len(attempts) == 1, attempts
            say(f"an executor that was cut off from {len(servers)} servers cost one attempt")

            relays.is_cut = False
            wait_until_used(app)
            say("the pool is used again once the executor reaches it")
