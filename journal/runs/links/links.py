#!/usr/bin/env python3
"""Transfers over real TCP on a bad link, in a network namespace of their own.

    unshare -rn links.py KEELRING LIBRARY full CLIENTS THREADS [QUEUE_MS]     1 MiB writes on 500 Mb/s
    unshare -rn links.py KEELRING LIBRARY lossy PERCENT ROUND_TRIP_MS CLIENTS SECONDS

The kernel had no netem, so a tun device loses and delays the packets.
"""
import collections, ctypes, fcntl, multiprocessing, os, random, select, struct, subprocess, sys
import tempfile, threading, time
from ctypes import byref, c_size_t, c_uint64

program, library, kind = *map(os.path.abspath, sys.argv[1:3]), sys.argv[3]
numbers, now = [float(word) for word in sys.argv[4:]], time.monotonic
shell = lambda line: subprocess.run(line, shell=True, check=True, stdout=subprocess.DEVNULL)
is_bad = multiprocessing.RawValue("b", 0)

def mirror(tun, loss, delay):
    """Sends each packet back with its two addresses swapped, which keeps its checksums right."""
    queue = collections.deque()
    while True:
        if select.select([tun], [], [], max(queue[0][0] - now(), 0) if queue else None)[0]:
            packet = os.read(tun, 2048)
            if not is_bad.value or random.random() >= loss:
                queue.append((now() + delay, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= now():
            os.write(tun, queue.popleft()[1])

def client(threads, pages, seconds, ready, results):
    lib, handle, counts = ctypes.CDLL(library), ctypes.c_void_p(), collections.Counter()
    assert lib.keelring_connect(b"pool.toml", None, byref(handle)) == 0
    def work(held):
        buffer, end = ctypes.create_string_buffer(4096 * pages), now() + seconds
        call = lib.keelring_write_pages if kind == "full" else lib.keelring_read_pages
        while now() < end:
            status = call(handle, held, c_size_t(pages), buffer)
            counts["ok" if status == 0 else f"status {status}"] += 1
            time.sleep(random.uniform(0, 0.04))
    held = [ctypes.create_string_buffer(64 * pages) for _ in range(threads)]
    for each in held:
        while lib.keelring_grab_exact(handle, c_uint64(10**7), each, c_size_t(pages)):
            time.sleep(0.1)
    ready.wait()
    workers = [threading.Thread(target=work, args=[each]) for each in held]
    [worker.start() for worker in workers], [worker.join() for worker in workers]
    results.put(counts)

with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    os.chdir(folder)
    shell("ip link set lo up mtu 1500")
    if kind == "full":
        host, clients, shape = "127.0.0.1", int(numbers[0]), (int(numbers[1]), 256, 20)
    else:
        host, clients, shape = "10.9.0.2", int(numbers[2]), (1, 1, numbers[3])
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"bad0", 0x1001))
        shell("ip addr add 10.9.0.1/24 dev bad0 && ip link set bad0 up txqueuelen 10000")
        way = tun, numbers[0] / 100, numbers[1] / 2e3
        multiprocessing.Process(target=mirror, args=way, daemon=True).start()
    shell(f"{program} init {host}:7000")
    flags = "memnode --listen 0.0.0.0:7000 --size 2GiB --region region".split()
    node = subprocess.Popen([program, *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        time.sleep(1)
        shell(f"{program} format")
        ready, results = multiprocessing.Barrier(clients + 1), multiprocessing.Queue()
        for _ in range(clients):
            multiprocessing.Process(target=client, args=[*shape, ready, results], daemon=True).start()
        if kind == "full":
            while ready.n_waiting < clients:
                time.sleep(0.1)
            shell(f"tc qdisc add dev lo root tbf rate 500mbit burst 256k latency {(numbers + [50])[2]}ms")
        ready.wait(120)
        is_bad.value, began = 1, now()
        total = sum((results.get(timeout=shape[2] + 90) for _ in range(clients)), collections.Counter())
        print(*sys.argv[3:], dict(total), f"in {now() - began:.1f} s")
    finally:
        node.kill()
