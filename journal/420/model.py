"""Fixed cells against freely chosen homes: seats, skewed load and the harm of failures, by chance alone."""

import random
from statistics import mean

CLIENTS, RACKS, TRIALS = 10_240, 8, 40

def cell(servers: int) -> list[int]:
    first = 4 * random.randrange(servers // 4)
    return random.sample(range(first, first + 4), 4)

def free(servers: int) -> list[int]:
    waiting, homes = random.sample(range(servers), 8), []
    while len(homes) < 4:
        racks = {home % RACKS for home in homes}
        homes.append(waiting.pop(next((at for at in range(3) if waiting[at] % RACKS not in racks), 0)))
    return homes

def busiest(homes: list[list[int]], rates: list[float], servers: int, dead: set[int]) -> float:
    """A client's load goes to those of its homes that live. One that has none is left out."""
    load = [0.0] * servers
    for own, rate in zip(homes, rates):
        alive = [home for home in own if home not in dead]
        for home in alive:
            load[home] += rate / len(alive)
    return max(load) * (servers - len(dead)) / sum(load)

for servers, clients in ((32, CLIENTS), (64, 640)):
    for choose in (cell, free):
        rows = []
        for _ in range(TRIALS):
            homes = [choose(servers) for _ in range(clients)]
            even, skewed = [1.0] * clients, [1 / rank**0.8 for rank in range(1, clients + 1)]
            rack = set(range(0, servers, RACKS))
            anywhere, neighbours = set(random.sample(range(servers), servers // 8)), set(range(servers // 8))
            rows.append((
                busiest(homes, even, servers, set()), busiest(homes, skewed, servers, set()),
                busiest(homes, even, servers, rack), busiest(homes, even, servers, anywhere),
                100 * mean(set(own) <= neighbours for own in homes),
                100 * mean(bool(set(own) & rack) for own in homes), 100 * mean(bool(set(own[:2]) & rack) for own in homes),
            ))
        print(servers, clients, choose.__name__, *(f"{mean(column):.2f}" for column in zip(*rows)), sep=" | ")
