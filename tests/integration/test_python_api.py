"""The Python package against real clusters."""

import contextlib
import gc
import os
import signal
import struct
import subprocess
import sys
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import minitx
import pytest
from local_cluster import REPOSITORY
from minitx import Minitransaction


@pytest.fixture
def client(cluster):
    with minitx.connect(cluster.cluster_file) as client:
        yield client


@pytest.fixture
def session(client):
    return client.create_session()


def read_word(session, node_id, offset=0):
    [data] = session.execute(Minitransaction().read(node_id, offset, 8)).reads
    return int.from_bytes(data, "little", signed=True)


@contextlib.contextmanager
def pause_node(cluster, node_id):
    pids = [replica["pid"] for replica in cluster.get_replicas(node_id)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_items_and_results(client, session):
    assert (client.get_node_count(), client.get_node_size(2)) == (3, 64 << 20)
    reference = minitx.AllocationReference(result_index=1, base=100, scale=4)
    transaction = Minitransaction().compare(0, 0, b"\xf0", mask=b"\x0f").read(1, 0, 3)
    transaction.write(1, 0, bytearray(b"\xff\xff"), mask=memoryview(b"\x0f\xf0"))
    transaction.add(2, 0, -5).maximize(2, 8, 7).allocate(0, 64, 16, count=2)
    transaction.write(2, 16, bytes(8), references=[reference])
    result = session.execute(transaction, ack="early")
    session.wait_until_durable()
    assert (result.committed, result.reads, result.failed_compares) == (True, [bytes(3)], [])
    [[first_bit, second_bit]] = result.allocations
    reads = session.execute(Minitransaction().read(0, 64, 16).read(1, 0, 2).read(2, 0, 24)).reads
    assert int.from_bytes(reads[0], "little") == 1 << first_bit | 1 << second_bit
    assert reads[1:] == [b"\x0f\xf0", struct.pack("<qQQ", -5, 7, 100 + 4 * second_bit)]

    result = session.execute(Minitransaction().compare(1, 8, b"\0").compare(1, 0, b"xy"))
    assert not result.committed
    assert [(failed.index, failed.actual) for failed in result.failed_compares] == [(1, reads[1])]
    result = session.execute(Minitransaction().allocate(0, 64, 16, count=127).add(2, 0, 1))
    assert (result.committed, result.failed_allocations) == (False, [0])
    assert read_word(session, 2) == -5


def test_indirect_reads_follow_a_list(session):
    elements = [struct.pack("<Q5s", 2000, b"first"), struct.pack("<Q5s", 0, b"last")]
    session.execute(Minitransaction().add(1, 0, 1000).write(1, 1000, elements[0]))
    session.execute(Minitransaction().write(1, 2000, elements[1]))
    transaction = Minitransaction().read(1, 0, 8)
    for index in range(4):
        transaction.read_indirect(1, minitx.ReadPointer(read_index=index), 13)
    pointers = [minitx.ReadPointer(3), minitx.ReadPointer(0, 1, mask=0xFF, base=708, scale=100)]
    transaction.read_indirect(1, pointers, 40000)
    transaction.read_indirect(1, minitx.ReadPointer(base=64 << 20), 1)
    [long_range] = session.execute(Minitransaction().read(1, 1008, 40000)).reads
    assert session.execute(transaction).reads[1:] == [*elements, b"", b"", long_range, b""]
    with pytest.raises(minitx.InvalidArgumentError, match="item_index=7 kind=add"):
        session.execute(transaction.add(1, 0, 1))


def test_largest_item_and_item_count(session):
    data = os.urandom(32 << 20)
    assert session.execute(Minitransaction().write(0, 1, data), timeout=60).committed
    transaction = Minitransaction()
    for index in range(65536):
        transaction.read(0, 1 + 512 * index, 512)
    assert b"".join(session.execute(transaction, timeout=60).reads) == data
    with pytest.raises(minitx.InvalidArgumentError, match="65536"):
        session.execute(transaction.read(0, 0, 1))


@pytest.mark.parametrize(
    "method, arguments, expected_text",
    [
        ("read", (-1, 0, 1), "node_id=-1"),
        ("read", (1 << 32, 0, 1), "node_id=4294967296"),
        ("read", (0, 1 << 64, 1), "offset=18446744073709551616"),
        ("read", (0, 0, 1.5), "length=1.5"),
        ("read", ("0", 0, 1), "node_id='0'"),
        ("read_indirect", (0, [3], 1), "pointers="),
        ("read_indirect", (0, minitx.ReadPointer(base=-1), 1), "base=-1"),
        ("add", (0, 0, 1 << 63), "delta=9223372036854775808"),
        ("maximize", (0, 0, -1), "value=-1"),
        ("allocate", (0, 0, 8, None), "count=None"),
        ("write", (0, 0, "text"), "data='text'"),
        ("write", (0, 0, 8), "data=8"),
        ("write", (0, 0, b"ab", b""), "mask=b''"),
        ("write", (0, 0, b"ab", None, [3]), "references="),
        ("write", (0, 0, b"ab", None, [minitx.AllocationReference(width=256)]), "width=256"),
        ("compare", (0, 0, None), "expected=None"),
    ],
)
def test_bad_item_argument_is_named(method, arguments, expected_text):
    with pytest.raises(minitx.InvalidArgumentError, match=expected_text):
        getattr(Minitransaction(), method)(*arguments)


def test_bad_requests_apply_nothing(session):
    for node_id, offset, expected_text in [
        (3, 0, "node_id=3"),
        (1, 64 << 20, "offset=67108864"),
        (1, (1 << 64) - 1, "offset=18446744073709551615"),
    ]:
        with pytest.raises(minitx.InvalidArgumentError, match=expected_text):
            session.execute(Minitransaction().add(0, 0, 1).write(node_id, offset, b"xy"))
    for options in [{"ack": "fast"}, {"timeout": -1}, {"timeout": float("nan")}, {"timeout": "1"}]:
        with pytest.raises(minitx.InvalidArgumentError, match=next(iter(options))):
            session.execute(Minitransaction().add(0, 0, 1), **options)
    with pytest.raises(minitx.InvalidArgumentError):
        session.execute("not a transaction")
    with pytest.raises(minitx.InvalidArgumentError, match="123456"):
        session.get_outcome(123456)
    assert read_word(session, 0) == 0


def test_connect_errors(start_cluster, tmp_path):
    with pytest.raises(minitx.NotFoundError, match="missing.toml"):
        minitx.connect(tmp_path / "missing.toml")
    with pytest.raises(minitx.InvalidArgumentError):
        minitx.connect(None)
    cluster = start_cluster(node_count=1, replica_count=1)
    cluster.stop()
    with pytest.raises(minitx.UnavailableError):
        minitx.connect(cluster.cluster_file, timeout=0.2)


def test_threads_retry_until_every_increment_commits(client, session):
    def run_increments(_):
        thread_session = client.create_session()

        def build_increment(failures):
            value = failures[0].actual if failures else bytes(1)
            transaction = Minitransaction().compare(0, 0, value).add(1, 0, 1)
            return transaction.write(0, 0, bytes([value[0] + 1]))

        for _ in range(25):
            assert minitx.execute_with_retry(thread_session, build_increment).committed

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(run_increments, range(8)))
    assert (read_word(session, 0), read_word(session, 1)) == (200, 200)


def test_unknown_outcome_is_resolved_later(cluster, session):
    assert read_word(session, 0) == 0
    with pause_node(cluster, 0), pytest.raises(minitx.OutcomeUnknownError) as error:
        session.execute(Minitransaction().add(0, 0, 1), timeout=0.1)
    try:
        has_committed = session.get_outcome(error.value.transaction_id, timeout=60).committed
    except minitx.AbortedError:
        has_committed = False
    assert read_word(session, 0) == has_committed


INTERRUPT_SCRIPT = """
import os, signal, sys, threading
# A shell starts background jobs with SIGINT ignored, and Python then installs no handler.
signal.signal(signal.SIGINT, signal.default_int_handler)
import minitx
client = minitx.connect(sys.argv[1])
session = client.create_session()
session.execute(minitx.Minitransaction().read(0, 0, 1))
print("connected", flush=True)
sys.stdin.readline()
try:
    threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
    session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=600)
except KeyboardInterrupt:
    print("interrupted", session.execute(minitx.Minitransaction().read(1, 0, 1)).reads[0][0])
try:
    threading.Timer(0.1, client.close).start()
    session.execute(minitx.Minitransaction().add(0, 0, 1), timeout=600)
except (minitx.OutcomeUnknownError, minitx.FailedPreconditionError):
    print("closed")
"""


def test_signal_ends_a_blocked_call(cluster):
    """Uses a subprocess, because a pytest worker may run its tests outside the main thread."""
    with subprocess.Popen(
        [sys.executable, "-c", INTERRUPT_SCRIPT, cluster.cluster_file], text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python")},
    ) as process:
        try:
            assert process.stdout.readline() == "connected\n"
            with pause_node(cluster, 0):
                output, _ = process.communicate("\n", timeout=60)
            assert (process.returncode, output) == (0, "interrupted 0\nclosed\n")
        finally:
            process.kill()


def test_close_ends_a_blocked_call(cluster, client, session):
    assert read_word(session, 0) == 0
    with pause_node(cluster, 0):
        threading.Timer(0.1, client.close).start()
        with pytest.raises((minitx.OutcomeUnknownError, minitx.FailedPreconditionError)):
            session.execute(Minitransaction().add(0, 0, 1), timeout=600)
    for call in [lambda: read_word(session, 1), client.create_session, client.get_node_count]:
        with pytest.raises(minitx.FailedPreconditionError, match="closed"):
            call()


FORK_SCRIPT = """
import os, sys, minitx
session = minitx.connect(sys.argv[1]).create_session(on_rollback=print)
transaction = minitx.Minitransaction().read(0, 0, 1).add(0, 0, 1)
if os.fork() == 0:
    try:
        session.execute(transaction)
    except minitx.FailedPreconditionError as error:
        print("fork" in str(error))
    print(minitx.connect(sys.argv[1]).create_session().execute(transaction).reads)
else:
    os.wait()
    print(session.execute(transaction).reads)
"""


def test_fork_and_exit_without_close(cluster):
    result = subprocess.run(
        [sys.executable, "-c", FORK_SCRIPT, cluster.cluster_file],
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python")},
        capture_output=True, text=True, timeout=60,
    )
    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout.split() == ["True", r"[b'\x00']", r"[b'\x01']"]


def test_update_of_more_than_64_nodes_is_durable_despite_early_acknowledgment(start_cluster):
    node_count = 65
    cluster = start_cluster(node_count=node_count, replica_count=1, node_size="1MiB")
    update = minitx.Minitransaction()
    for node_id in range(node_count):
        update.add(node_id, 0, 1)
    with minitx.connect(str(cluster.cluster_file)) as client:
        session = client.create_session()
        results = [session.execute(update, ack="early", timeout=60.0) for _ in range(20)]
    assert [(result.committed, result.durable) for result in results] == [(True, True)] * 20


def test_older_library_gives_an_error_that_names_the_missing_function(tmp_path):
    source_file, library_file = tmp_path / "old.c", tmp_path / "libminitx.so.0"
    source_file.write_text("void minitx_free(void* pointer) {}")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library_file, source_file], check=True)
    environment = {**os.environ, "MINITX_LIBRARY": str(library_file),
                   "PYTHONPATH": str(REPOSITORY / "python")}
    result = subprocess.run([sys.executable, "-c", "import minitx; minitx.connect('cluster')"],
                            env=environment, capture_output=True, text=True, timeout=60)
    assert result.stderr.splitlines()[-1] == (
        "minitx.errors.Error: the library is older than this package: "
        f"path={library_file} function=minitx_client_connect"
    )


def test_retry_counts_every_attempt(start_cluster):
    def build_transaction(failed_compares):
        return Minitransaction().compare(0, 0, b"\0" if failed_compares else b"\1")

    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        result = minitx.execute_with_retry(client.create_session(), build_transaction)
    assert result.attempt_count > 1


@pytest.mark.parametrize("closes_client", [False, True])
def test_close_frees_a_session_that_its_callback_refers_to(start_cluster, closes_client):
    def create_and_close_session(client):
        session = client.create_session(on_rollback=lambda _: session.get_rollback_notice())
        (client if closes_client else session).close()
        return weakref.ref(session)

    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        reference = create_and_close_session(client)
        gc.collect()
        assert reference() is None
