"""minitx read, write, exec and load."""

import os
import signal
import socket
import subprocess

import pytest
from local_cluster import MINITX


def read_bytes(cluster, node_id, offset, length):
    return cluster.run("read", node_id, offset, length, "--raw", text=False).stdout


def run_with_streams(cluster, *arguments, **streams):
    command = [MINITX, *arguments, "--cluster", cluster.cluster_file]
    return subprocess.run(command, timeout=60, **streams).returncode


def test_write_and_read_are_binary_safe(cluster):
    data = bytes(range(256)) * 5
    cluster.run("write", 1, "4KiB", "-", input=data, text=False)
    assert read_bytes(cluster, 1, 4096, len(data)) == data
    cluster.run("write", 1, "0x1001", "hex:ffff", "--mask", "hex:f000", "--ack", "early")
    assert cluster.run("read", 1, 4096, 4).stdout == "00f10203\n"


def test_exec_applies_every_item_kind(cluster):
    cluster.run("exec", "write 0 0 u64:40", "write 0 8 u64:9", "write 1 0 hex:0f")
    result = cluster.run_json(
        "exec",
        "compare 1 0 hex:03 mask=hex:03",
        "read 0 0 8",
        "add 0 0 -42",
        "maximize 0 8 12",
        "allocate 1 0 1 count=4",
        'write 2 0 "two words"',
        "write 2 16 zeros:4 reference=result:3,offset:2,width:2,base:1000,scale:10",
    )
    assert result["committed"] and result["durable"]
    assert result["reads"] == ["2800000000000000"]
    assert sorted(result["allocations"][0]) == [4, 5, 6, 7]
    assert read_bytes(cluster, 0, 0, 16) == b"\xfe" + b"\xff" * 7 + (12).to_bytes(8, "little")
    assert read_bytes(cluster, 2, 0, 9) == b"two words"
    stored_value = 1000 + 10 * result["allocations"][0][3]
    assert read_bytes(cluster, 2, 16, 4) == b"\0\0" + stored_value.to_bytes(2, "little")


def test_exec_follows_pointers(cluster):
    cluster.run("exec", "write 1 1 u8:0x13", "write 1 1030 hello")
    result = cluster.run(
        "exec",
        "read 1 0 2",
        "read-indirect 1 2 pointer=mask:0xff pointer=offset:1,mask:0x0f,base:1000,scale:10",
        "read-indirect 1 2 pointer=read:1,mask:0xffff,scale:1MiB",
    )
    assert result.stdout == "committed\nread 0: hex:0013\nread 1: hex:6865\nread 2: hex:\n"


def test_failed_compare_exits_with_3_and_writes_nothing(cluster):
    items = "# a comment\r\ncompare 0 0 hex:01\r\n\r\nwrite 1 0 changed\r\n"
    result = cluster.run("exec", "--file", "-", input=items, check=False)
    assert result.returncode == 3
    assert result.stdout == "not committed\ncompare 0 failed: actual hex:00\n"
    assert read_bytes(cluster, 1, 0, 7) == bytes(7)


def test_invalid_items_exit_with_2(start_cluster):
    cluster = start_cluster(replica_count=1)
    for item, expected_message in [
        ("read 3 0 8", "node_id=3"),
        ("read 0 64MiB 1", "offset=67108864"),
        ("read 0 -1 8", 'invalid offset "-1"'),
        ("read 0 0", "read NODE OFFSET LENGTH"),
        ("read-indirect 0 0 8", "read-indirect NODE LENGTH pointer="),
        ("read-indirect 0 8 pointer=width:1", 'unknown pointer field "width"'),
        ("read-indirect 0 8 pointer=read:0", "read_index=0 earlier_read_count=0"),
        ("write 0 0 hex:abc", "pairs of hexadecimal digits"),
        ("write 0 0 0x01", "ambiguous data"),
        ("write 0 0 u8:256", "0 to 255"),
        ("write 0 0 ab mask=hex:ff", "mask"),
        ("add 0 0 1 count=2", 'unexpected "count=2"'),
        ("delete 0 0 1", "expected compare, read"),
    ]:
        result = cluster.run("exec", item, check=False)
        assert (result.returncode, result.stdout) == (2, ""), item
        assert expected_message in result.stderr, item


def test_unreachable_node_fails_without_partial_commit(start_cluster):
    cluster = start_cluster(replica_count=1)
    pid = cluster.get_primary(1)["pid"]
    os.kill(pid, signal.SIGSTOP)
    result = cluster.run("exec", "write 0 0 x", "write 1 0 x", "--timeout", "500ms", check=False)
    os.kill(pid, signal.SIGCONT)
    assert result.returncode in (1, 4)
    reads = cluster.run_json("exec", "read 0 0 1", "read 1 0 1")["reads"]
    assert reads == ["00", "00"] or (result.returncode == 4 and reads == ["78", "78"])


@pytest.mark.parametrize("source", ["file", "stdin"])
def test_load_copies_every_byte(cluster, tmp_path, source):
    data = os.urandom(5 * 2**20 + 17)
    input_file = tmp_path / "input"
    input_file.write_bytes(data)
    cluster.run("load", 2, 3, input_file if source == "file" else "-", input=data, text=False)
    assert read_bytes(cluster, 2, 0, len(data) + 4) == bytes(3) + data + bytes(1)


def test_load_refuses_a_file_that_does_not_fit(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="4KiB")
    input_file = tmp_path / "input"
    input_file.write_bytes(b"x" * 4096)
    result = cluster.run("load", 0, 1, input_file, check=False)
    assert result.returncode == 2 and "address_space_bytes=4096" in result.stderr
    assert read_bytes(cluster, 0, 0, 4096) == bytes(4096)


def test_load_counts_only_the_unread_part_of_a_redirected_file(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="4KiB")
    input_file = tmp_path / "input"
    input_file.write_bytes(b"header" + b"x" * 4096)
    with input_file.open("rb", buffering=0) as stdin:
        stdin.seek(len(b"header"))
        assert run_with_streams(cluster, "load", "0", "0", "-", stdin=stdin) == 0
    assert read_bytes(cluster, 0, 0, 4096) == b"x" * 4096


def test_load_reports_its_offset_if_the_input_cannot_be_read(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1, node_size="1MiB")
    result = cluster.run("load", 0, 7, tmp_path, check=False)
    assert result.returncode != 0
    assert "complete only below offset=7" in result.stderr and "Is a directory" in result.stderr


def test_item_file_may_have_a_byte_order_mark_and_carriage_returns(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("exec", "--file", "-", input='\ufeffwrite 0 1.5K a\r\n  # 19" rack\r\n\r\n')
    assert cluster.run("read", 0, 1536, 1, "--raw").stdout == "a"


def test_quoted_word_may_escape_a_quote_and_a_backslash(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.run("exec", r'write 0 0 "a \"b\" \\"', r"write 0 7 \n")
    assert read_bytes(cluster, 0, 0, 9) == rb'a "b" \\n'


@pytest.mark.parametrize("arguments, data", [
    (["write", "0", "0", "-"], b"body"), (["exec", "--file", "-"], b"write 0 0 body"),
])
def test_standard_input_is_read_from_its_position(start_cluster, tmp_path, arguments, data):
    cluster = start_cluster(node_count=1, replica_count=1)
    (tmp_path / "input").write_bytes(b"head" + data)
    with open(tmp_path / "input", "rb") as input_file:
        input_file.seek(4)
        assert run_with_streams(cluster, *arguments, stdin=input_file) == 0
    assert read_bytes(cluster, 0, 0, 8) == b"body" + bytes(4)


def test_standard_input_may_be_a_socket(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(b"body")
    with receiver:
        assert run_with_streams(cluster, "write", "0", "0", "-", stdin=receiver) == 0
    assert read_bytes(cluster, 0, 0, 4) == b"body"


def test_exit_code_tells_whether_an_update_committed_if_the_output_fails(start_cluster):
    cluster = start_cluster(node_count=1, replica_count=1)
    with open("/dev/full", "wb") as output:
        for items, expected_code in [
            (["add 0 0 1"], 5),
            (["add 0 0 1", "read 0 0 1MiB"], 5),
            (["add 0 0 1", "compare 0 0 u8:9"], 3),
            (["read 0 0 1"], 1),
        ]:
            assert run_with_streams(cluster, "exec", *items, stdout=output) == expected_code, items
    assert read_bytes(cluster, 0, 0, 1) == b"\x02"
