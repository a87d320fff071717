"""The addresses of a region's words, as in crates/protocol/src/layout, and a way to flip one bit as faulty memory
does."""

import mmap
import struct

LABEL_LEN, PART_LEN = 64 << 10, 1280


def up(count, unit):
    return -(-count // unit)


class Region:
    FORMAT_WORD, SETTINGS_WORD, EXTENT, MARK_WORD = 256, 264, 2016, 1976

    def __init__(self, path):
        with open(path, "r+b") as file:
            self.bytes = mmap.mmap(file.fileno(), 0)
        if struct.unpack_from("<8sI", self.bytes, LABEL_LEN) != (b"keelring", 13):
            raise RuntimeError("the region has another format, so _region.py needs the new addresses")
        pages, batch, lanes, seats, segment_len, parcel_slots, extensions = struct.unpack_from(
            "<7I", self.bytes, LABEL_LEN + 48
        )
        half = up(2 * up(pages, batch), lanes)
        slots = lanes * (half + half // 16 + seats // (2 * lanes) + 4)
        record = 12 * min(pages, 64 * batch) + 2 * min(pages, 1 << 16) + 1024
        segments = up(8 * pages + seats * 12 * min(pages, 1024) + 4 * record, segment_len - 64) + 5 * seats
        parts = parcel_slots + 158 * extensions
        places = min(min(up(parts, 4), 1 << 14) + parts, (4 << 14) - 2)
        self.pages, self.lanes, self.seats, self.slots, self.parcel_slots = pages, lanes, seats, slots, parcel_slots
        self.direct_slots = parcel_slots - 2 * extensions
        self.heads, self.places_used = 272, 272 + 16 * lanes
        self.slot_words = 4096 + seats * (32 + 96 + 256 + 8)
        self.share_words = self.slot_words + 8 * (slots + parcel_slots + segments)
        self.bodies = self.share_words + places * (16 + 144)
        self.parts = self.bodies + slots * up(8 + 4 * batch, 8) * 8

    def word(self, address):
        return struct.unpack_from("<Q", self.bytes, LABEL_LEN + address)[0]

    def flip(self, address, bit):
        self.bytes[LABEL_LEN + address + bit // 8] ^= 1 << bit % 8

    def share_of(self, name):
        """The address of the word of this group's share."""
        labels = self.share_words + (self.bodies - self.share_words) // 10
        for place in range(self.word(self.places_used)):
            start = LABEL_LEN + labels + 144 * place + 16
            label = self.bytes[start : start + 64]
            if label.rstrip(b"\0") == name.encode() and self.word(self.share_words + 16 * place) >> 62 == 1:
                return self.share_words + 16 * place
        raise RuntimeError(f"the region has no share of {name}")
