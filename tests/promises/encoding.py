"""Translates workload items into a minitransaction, and its result into a record."""

import minitx

from promises import layout
from promises.history import Item, get_modified_nodes
from promises.records import Record

# Odd registers are compared under a mask that excludes 8 bytes of arbitrary expected data.
COMPARE_MASK = b"\xff" * layout.REGISTER_HEADER.size + bytes(8)
# The bits of a version that a follow item uses as a pointer.
POINTER_MASK = 3


def write_bit(
    transaction: minitx.Minitransaction, node_id: int, offset: int, bit_index: int, is_set: bool
) -> None:
    data = b"\xff" if is_set else b"\x00"
    transaction.write(node_id, offset + bit_index // 8, data, mask=bytes([1 << bit_index % 8]))


def append_register_item(transaction: minitx.Minitransaction, item: Item, tag: int) -> None:
    offset = layout.REGISTER_OFFSETS[item.key]
    if item.kind == "read":
        transaction.read(item.node_id, offset, layout.REGISTER_BYTES[item.key])
    elif item.kind == "compare":
        expected = layout.REGISTER_HEADER.pack(item.value, item.tag)
        if item.key % 2:
            transaction.compare(item.node_id, offset, expected + b"\xa5" * 8, mask=COMPARE_MASK)
        else:
            transaction.compare(item.node_id, offset, expected)
    elif item.kind == "replace":
        transaction.write(item.node_id, offset, layout.encode_register(item.key, item.value, tag))
    else:
        transaction.add(item.node_id, offset, 1)
        transaction.write(item.node_id, offset + 8, layout.encode_register(item.key, 0, tag)[8:])


def build_transaction(session_id: int, sequence: int, items: list[Item]) -> minitx.Minitransaction:
    transaction = minitx.Minitransaction()
    slot_offset = layout.get_slot_offset(session_id)
    for item_index, item in enumerate(items):
        node_id = item.node_id
        match item.kind:
            case "follow":
                length = layout.REGISTER_BYTES[item.key]
                pointer = minitx.ReadPointer(
                    item_index - 1, 0, POINTER_MASK, layout.REGISTER_OFFSETS[item.key], length
                )
                transaction.read_indirect(node_id, pointer, length)
            case "transfer":
                transaction.add(node_id, layout.ACCOUNT_OFFSET, item.value)
                transaction.add(node_id, layout.ACCOUNT_OFFSET + 8, 1)
            case "maximize":
                transaction.maximize(node_id, layout.ACCOUNT_OFFSET + 16, item.value)
            case "audit":
                transaction.read(node_id, layout.ACCOUNT_OFFSET, layout.ACCOUNT.size)
            case "allocate":
                transaction.allocate(
                    node_id, layout.BITMAP_OFFSET, layout.BITMAP_BYTES, count=item.value
                )
            case "record":
                references = [
                    minitx.AllocationReference(
                        allocate_index=0, result_index=index, data_offset=2 * index, width=2, base=1
                    )
                    for index in range(item.value)
                ]
                offset = slot_offset + layout.get_allocation_record_offset(item.key)
                transaction.write(node_id, offset, bytes(2 * item.value), references=references)
            case "free":
                write_bit(transaction, node_id, layout.BITMAP_OFFSET, item.key, False)
            case _:
                append_register_item(transaction, item, layout.get_tag(session_id, sequence))
    for node_id in get_modified_nodes(items):
        write_bit(transaction, node_id, slot_offset, sequence, True)
    return transaction


def decode_result(items: list[Item], result: minitx.Result) -> Record:
    """Raises ValueError if the result does not have the shape of the request."""
    registers, accounts = [], []
    if result.committed:
        read_items = [item for item in items if item.kind in ("read", "follow", "audit")]
        pointer = 0
        for item, data in zip(read_items, result.reads, strict=True):
            if item.kind == "read":
                registers.append([item.node_id, item.key, *layout.decode_register(data)])
            elif item.kind == "audit":
                accounts.append([item.node_id, *layout.ACCOUNT.unpack(data)])
            elif len(data) != (layout.REGISTER_BYTES[item.key] if pointer else 0):
                raise ValueError(f"wrong indirect read: pointer={pointer} length={len(data)}")
            elif pointer:
                registers.append([item.node_id, item.key + pointer, *layout.decode_register(data)])
            pointer = data[0] & POINTER_MASK if data else 0
    compare_items = [item for item in items if item.kind == "compare"]
    for failure in result.failed_compares:
        if result.committed:
            raise ValueError(f"unexpected failed compare: result={result}")
        item = compare_items[failure.index]
        registers.append([item.node_id, item.key, *layout.decode_register(failure.actual)])
    return {
        "status": "committed" if result.committed else "failed",
        "transaction_id": result.transaction_id,
        "durable": result.durable,
        "registers": registers,
        "accounts": accounts,
        "bits": [bit for allocation in result.allocations for bit in allocation],
    }
