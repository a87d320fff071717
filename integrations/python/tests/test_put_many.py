"""Many parcels in one call."""

import pickle
import random

import pytest
from conftest import POOL_SIZE, eventually

import keelring


@pytest.mark.parametrize("copies", [1, 2])
def test_each_parcel_has_its_own_key_and_bytes(pool, client, group, copies):
    chance = random.Random(1)
    sizes = [chance.choice([1, 100, 4095, 4096, 4097, 20_000]) for _ in range(700)]
    sizes[100:100] = [0, 2**21, 7, 0]
    buffers = [chance.randbytes(size) for size in sizes]
    keys = [b"%04d" % number for number in range(len(sizes))]
    references = group.put_many(buffers, keys=keys, copies=copies)
    assert group.parcels() == list(zip(keys, references, strict=True))
    client.free_parcels(*references[::2])
    assert client.read_parcels([(it, 0, it.nbytes) for it in references[1::2]]) == buffers[1::2]
    pages = copies * sum(-(-size // 4096) for size in sizes[1::2])
    eventually(lambda: sum(each["sealed"] - each["table"] for each in pool.audit()) == pages)


def test_the_error_of_a_full_pool_names_the_parcels_that_stay(
    pool: keelring.LocalPool, client: keelring.Client, group: keelring.Group
) -> None:
    keys = [b"%04d" % number for number in range(POOL_SIZE // 2**16 + 1)]
    with pool.connect() as writer:
        with pytest.raises(keelring.PoolFullError, match="stay until they are freed") as raised:
            writer.join_group("test").put_many([it * 2**14 for it in keys], keys=keys, full_wait=0)
        eventually(lambda: writer.stats()["held"] == 0)
    references = pickle.loads(pickle.dumps(raised.value)).made
    made = [(key, it) for key, it in zip(keys, references, strict=True) if it]
    assert made
    assert group.parcels() == made
    assert all(client.read_parcel(it) == key * 2**14 for key, it in made)
    client.free_parcels(*filter(None, references))
    eventually(lambda: group.parcels() == [] and client.stats()["held"] == 0)


def test_bad_input_makes_none_of_them(group):
    assert group.put_many([]) == []
    for options in [{"keys": [b"one"]}, {"keys": [b"", bytes(65)]}, {"copies": 3}]:
        with pytest.raises(keelring.InvalidError):
            group.put_many([b"a", b"b"], **options)
    with pytest.raises(TypeError):
        group.put_many(b"rows")
    assert group.parcels() == []
