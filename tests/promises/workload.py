"""Generates one session's operations: every item kind, on Zipf-distributed nodes and registers."""

import itertools
import random
import time
from collections.abc import Sequence

from promises import layout
from promises.history import Item

MAX_HELD_BIT_COUNT = 3
# The probability that an operation also uses each of the registers after the Zipf-distributed ones.
LARGE_REGISTER_PROBABILITIES = (0.01, 0.001)


def get_zipf_weights(count: int, exponent: float) -> list[float]:
    """Returns cumulative weights."""
    return list(itertools.accumulate(rank ** -exponent for rank in range(1, count + 1)))


class Workload:
    def __init__(
        self, node_count: int, generator: random.Random, read_node_id: int | None = None
    ) -> None:
        """With `read_node_id`, every operation only reads that node."""
        self._read_node_id = read_node_id
        self._node_ids = range(node_count)
        self._random = generator
        self._node_weights = get_zipf_weights(node_count, 0.7)
        self._key_weights = get_zipf_weights(layout.ZIPF_REGISTER_COUNT, 1.3)
        # The last (version, tag) seen per (node_id, key). Often stale, so compares often fail.
        self._cache: dict[tuple[int, int], tuple[int, int]] = {}
        self._last_addresses: list[tuple[int, int]] = []
        self._free_items: list[Item] = []
        self._has_failed_compare = False
        self._is_retry_scheduled = False
        self.allocation_count = 0

    def schedule_compare_retry(self) -> bool:
        """If the last operation failed a compare, makes the next one retry it and returns True."""
        self._is_retry_scheduled = self._has_failed_compare
        return self._is_retry_scheduled

    def generate_items(self) -> list[Item]:
        if self._read_node_id is not None:
            return self._generate_chain(self._read_node_id)
        is_retry = self._is_retry_scheduled
        self._has_failed_compare = self._is_retry_scheduled = False
        if is_retry:
            return self._compare_last_addresses()
        generate = self._random.choices(
            [self._generate_read, self._generate_compare_and_replace, self._generate_swap,
             self._generate_blind_write, self._generate_transfer, self._generate_audit,
             self._generate_allocate_or_free, self._generate_indirect_read],
            [18, 32, 14, 8, 12, 4, 12, 8],
        )[0]
        return generate()

    def observe_result(
        self, tag: int, items: list[Item], registers: Sequence[Sequence[int]], bits: Sequence[int]
    ) -> None:
        # An operation with compare items has no read items, so its registers are failed compares.
        self._has_failed_compare = bool(registers) and items[0].kind == "compare"
        for node_id, key, version, writer_tag in registers:
            self._cache[node_id, key] = (version, max(writer_tag, 0))
        for item in items:
            if item.kind == "allocate":
                self._free_items += [Item("free", item.node_id, bit, tag=tag) for bit in bits]

    def discard_allocations(self, lost_tags: set[int]) -> None:
        self._free_items = [item for item in self._free_items if item.tag not in lost_tags]

    def _choose_node(self) -> int:
        return self._random.choices(self._node_ids, cum_weights=self._node_weights)[0]

    def _choose_addresses(self) -> list[tuple[int, int]]:
        count = self._random.choice([1, 1, 2, 2, 3, 5])
        keys = self._random.choices(
            range(layout.ZIPF_REGISTER_COUNT), cum_weights=self._key_weights, k=count
        )
        for key, probability in enumerate(LARGE_REGISTER_PROBABILITIES, layout.ZIPF_REGISTER_COUNT):
            if self._random.random() < probability:
                keys.insert(self._random.randint(0, len(keys)), key)
        return list(dict.fromkeys((self._choose_node(), key) for key in keys))

    def _generate_read(self) -> list[Item]:
        self._last_addresses = self._choose_addresses()
        return [Item("read", *address) for address in self._last_addresses]

    def _generate_indirect_read(self) -> list[Item]:
        return self._generate_chain(self._choose_node())

    def _generate_chain(self, node_id: int) -> list[Item]:
        """Follows a chain through registers 0 to 6, which are busy and have the same size."""
        return [Item("read", node_id, self._random.randrange(7))] + [
            Item("follow", node_id, self._random.randrange(4)) for _ in range(2)
        ]

    def _generate_compare_and_replace(self) -> list[Item]:
        if not self._last_addresses or self._random.random() < 0.3:
            return self._generate_read()
        return self._compare_last_addresses()

    def _compare_last_addresses(self) -> list[Item]:
        """Leaves some compared registers unwritten, which exposes write skew."""
        items = []
        for address in self._last_addresses:
            version, tag = self._cache.get(address, (0, 0))
            items.append(Item("compare", *address, version, tag))
            if self._random.random() < 0.7:
                items.append(Item("replace", *address, version + 1))
        return items

    def _generate_swap(self) -> list[Item]:
        addresses = self._choose_addresses()
        written = addresses[:self._random.randint(1, len(addresses))]
        return [Item("read", *address) for address in addresses] + [
            Item("write", *address) for address in written
        ]

    def _generate_blind_write(self) -> list[Item]:
        return [Item("write", *address) for address in self._choose_addresses()]

    def _generate_transfer(self) -> list[Item]:
        amount = self._random.randint(1, 1 << 30)
        return [
            Item("transfer", self._choose_node(), value=-amount),
            Item("transfer", self._choose_node(), value=amount),
            Item("maximize", self._choose_node(), value=time.time_ns()),
        ]

    def _generate_audit(self) -> list[Item]:
        node_ids = self._node_ids if self._random.random() < 0.5 else [self._choose_node()]
        return [Item("audit", node_id) for node_id in node_ids]

    def _generate_allocate_or_free(self) -> list[Item]:
        if len(self._free_items) >= self._random.randint(1, MAX_HELD_BIT_COUNT):
            items, self._free_items = self._free_items[:2], self._free_items[2:]
            return items
        bit_count = self._random.randint(1, 2)
        self.allocation_count += 1
        return [
            Item("allocate", self._choose_node(), value=bit_count),
            Item("record", self._choose_node(), self.allocation_count - 1, bit_count),
        ]
