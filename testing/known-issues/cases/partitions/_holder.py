"""A client on the host c0 that holds pages, and reads them again."""

from _pool import Pool, Puppet

READ = """
def read():
    end = time.monotonic() + 20
    while True:
        try:
            return "intact" if pages.read() == b"x" * pages.nbytes else "other bytes"
        except keelring.BusyError:
            if time.monotonic() > end:
                raise
            time.sleep(0.2)
"""


def hold_on_every_server(pool: Pool) -> Puppet:
    client = pool.client("c0", "timeout=10")
    client(f"pages = c.grab({sum(it['pages'] for it in pool.status()['servers']) * 9 // 10})")
    client("pages.write(b'x' * pages.nbytes)")
    client(READ)
    return client


def read_again(client: Puppet) -> str:
    """Gives "intact", "other bytes" or the name of the error."""
    answer = client.ask("read()")
    return answer["v"] if answer["r"] == "ok" else answer["r"]
