"""Input in which each 16-byte word names its publisher run and its offset."""

WORD_SIZE = 16
INVALID_RUN = -1

# A publisher run, the first offset, and the offset after the last.
Extent = tuple[int, int, int]


def generate_words(run: int, start: int, end: int) -> bytes:
    return b"".join(b"%04d:%010d\n" % (run, offset) for offset in range(start, end, WORD_SIZE))


def list_extents(payload: bytes) -> list[Extent]:
    """Returns the consecutive stretches of `payload`. Any other bytes get `INVALID_RUN`."""
    extents: list[Extent] = []
    for index in range(0, len(payload), WORD_SIZE):
        word = payload[index : index + WORD_SIZE]
        is_valid = word[:4].isdigit() and word[5:15].isdigit() and word[4::11] == b":\n"
        run, offset = (int(word[:4]), int(word[5:15])) if is_valid else (INVALID_RUN, index)
        if extents and extents[-1][0] == run and extents[-1][2] == offset:
            extents[-1] = (run, extents[-1][1], offset + WORD_SIZE)
        else:
            extents.append((run, offset, offset + WORD_SIZE))
    return extents
