"""A `one_server` stream stays on a draining server, and refuses appends, because a server without any of its bytes is down.

Promise (docs/streams.md): the client moves every stream off a draining server, given room for one more chunk.
Symptom: server 0 drains while 1 and 2 are full. Server 2 dies, and 1 is emptied. Nothing moves, and appends fail.
Cause: in a full pool `Target::outgrow` turns the home round all servers. A silent home is never left,
"since it has the only copies", although it may have none.
The control leaves server 2 alive and full.
"""
from _pool import *

def test():
    import keelring
    with Pool(3, "64MiB") as pool, keelring.Client(pool.file) as client, keelring.Client(pool.file) as other:
        held = lambda: [it["held"] for it in client.stats()["servers"]]
        def fill():
            pages, end = [], time.time() + 4
            while time.time() < end:
                try: pages.append(other.grab(16, timeout=0.2))
                except (keelring.PoolFullError, keelring.BusyError): pass
            return pages
        def only(server):
            pool.run("server", "add", pool.addresses[server], check=False)
            for each in {0, 1, 2} - {server}: pool.run("server", "drain", each, check=False)
            time.sleep(2)
        only(2); on_2 = fill()
        only(1); on_1 = fill()
        only(0)
        stream = client.stream(one_server=True)
        stream.write(bytes(16 * MiB)); stream.trim()
        for server in 1, 2: pool.run("server", "add", pool.addresses[server])
        pool.run("server", "drain", 0)
        del on_1[:64]
        time.sleep(5)
        before = held()
        assert before[0] and before[1] and not before[2], before
        if not CONTROL: pool.nodes[2].send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
        time.sleep(5)
        on_1.clear()
        end = time.time() + 40
        while held()[0] and time.time() < end: time.sleep(0.5)
        after = held()
        try: stream.write(bytes(4 * MiB)); stream.trim(); said = "works"
        except Exception as error: said = f"gives {error!r}"
        return bool(after[0]), f"pages by server were {before} and are {after}, with {client.space()['free']} free; an append {said}"

main(test)
