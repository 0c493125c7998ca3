"""Checks of the items that commute and so leave no version order: add, maximize and allocate."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from promises import layout
from promises.checks.violation import Violation
from promises.history import History, Operation


def check_final_accounts(history: History) -> Iterator[Violation]:
    expected = [[0, 0, 0] for _ in history.nodes]
    for _, item in history.iterate_applied_items("transfer", "maximize"):
        account = expected[item.node_id]
        if item.kind == "transfer":
            account[0] += item.value
            account[1] += 1
        else:
            account[2] = max(account[2], item.value)
    for node_id, node in enumerate(history.nodes):
        if node.account != expected[node_id]:
            yield Violation(
                "final_account",
                f"node_id={node_id} actual={node.account} expected={expected[node_id]}",
            )


def check_audits(history: History) -> Iterator[Violation]:
    request_times: list[list[float]] = [[] for _ in history.nodes]
    durable_times: list[list[float]] = [[] for _ in history.nodes]
    maxima = [{0} for _ in history.nodes]
    for operation, item in history.iterate_applied_items("transfer", "maximize"):
        if item.kind == "transfer":
            request_times[item.node_id].append(operation.request_time - history.clock_uncertainty)
            durable_times[item.node_id].append(operation.durable_time + history.clock_uncertainty)
        else:
            maxima[item.node_id].add(item.value)
    for times in request_times + durable_times:
        times.sort()
    for audit in history.iterate_operations():
        if not audit.accounts or not audit.is_valid:
            continue
        total = sum(account[1] for account in audit.accounts)
        if len(audit.accounts) == len(history.nodes) and total != 0:
            yield Violation("partial_read", f"balances sum to total={total}, not 0", [audit])
        for node_id, _, count, maximum in audit.accounts:
            minimum_count = bisect.bisect_left(durable_times[node_id], audit.request_time)
            maximum_count = bisect.bisect_right(request_times[node_id], audit.result_time)
            context = (
                f"node_id={node_id} transfer_count={count} "
                f"expected={minimum_count}..{maximum_count} maximum={maximum}"
            )
            if count < minimum_count:
                yield Violation("real_time_order", context, [audit])
            if count > maximum_count or maximum not in maxima[node_id]:
                yield Violation("dirty_read", context, [audit])


def collect_allocations(
    history: History, owners: dict[tuple[int, int], list[Operation]]
) -> Iterator[Violation]:
    """Fills `owners`, by (node_id, bit_index), from the allocation records of the final state."""
    for operation, record in history.iterate_applied_items("record"):
        slot = history.nodes[record.node_id].get_slot(operation.session_id)
        values = layout.ALLOCATION_RECORD.unpack_from(
            slot, layout.get_allocation_record_offset(record.key)
        )
        bits = [value - 1 for value in values[:record.value]]
        if -1 in bits or (operation.status == "committed" and bits != list(operation.bits)):
            yield Violation("allocation", f"the references stored bits={bits}", [operation])
        node_id = next(item.node_id for item in operation.items if item.kind == "allocate")
        for bit_index in bits:
            owners[node_id, bit_index].append(operation)


def check_allocations(history: History) -> Iterator[Violation]:
    owners: dict[tuple[int, int], list[Operation]] = defaultdict(list)
    yield from collect_allocations(history, owners)
    free_times = {
        (item.node_id, item.key, item.tag): operation.request_time - history.clock_uncertainty
        for operation, item in history.iterate_applied_items("free")
    }
    expected_bitmaps = [0] * len(history.nodes)
    for (node_id, bit_index), operations in owners.items():
        # An owner certainly holds the bit from its result until it requests the free.
        holder, held_until = None, float("-inf")
        unfreed = []
        for operation in sorted(operations, key=lambda operation: operation.result_time):
            free_time = free_times.get((node_id, bit_index, operation.tag), float("inf"))
            if operation.result_time < min(held_until, free_time):
                message = f"allocated twice: node_id={node_id} bit_index={bit_index}"
                yield Violation("allocation", message, [holder, operation])
            if free_time > held_until:
                holder, held_until = operation, free_time
            if free_time == float("inf"):
                unfreed.append(operation)
        if len(unfreed) > 1:
            message = f"two final owners: node_id={node_id} bit_index={bit_index}"
            yield Violation("allocation", message, unfreed[:2])
        if unfreed and bit_index >= 0:
            expected_bitmaps[node_id] |= 1 << bit_index
    for node_id, node in enumerate(history.nodes):
        bitmap = int.from_bytes(bytes.fromhex(node.bitmap), "little")
        if difference := bitmap ^ expected_bitmaps[node_id]:
            message = f"final bitmap: node_id={node_id} bit_index={difference.bit_length() - 1}"
            yield Violation("allocation", message)
