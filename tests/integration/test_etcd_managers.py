"""Three managers on a real three-member etcd."""

import base64
import contextlib
import fcntl
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib

import minitx
import pytest
from local_cluster import MINITX, kill_process, run_in_background, run_minitx, wait_until
from loopback_hosts import reserve_hosts, start_on_hosts
from reverted_copies import expect_wait_beside_a_reverted_copy

TIMEOUT_SECONDS = 60


@pytest.fixture
def hosts():
    return reserve_hosts()


@pytest.fixture
def etcd_members(hosts, tmp_path):
    initial_cluster = ",".join(f"{host}=http://{host}:7380" for host in hosts)
    members = []
    for host in hosts:
        command = (
            f"etcd --name {host} --data-dir {host} --initial-cluster {initial_cluster} "
            f"--listen-client-urls http://{host}:7379 --advertise-client-urls http://{host}:7379 "
            f"--listen-peer-urls http://{host}:7380 "
            f"--initial-advertise-peer-urls http://{host}:7380"
        )
        members.append(subprocess.Popen(command.split(), cwd=tmp_path, stderr=subprocess.DEVNULL))
    yield members
    for member in members:
        member.kill()
        member.wait()


@pytest.fixture
def cluster(allocate_cluster, hosts, etcd_members):
    endpoints = ",".join(f"http://{host}:7379" for host in hosts)
    return start_on_hosts(allocate_cluster(), hosts, "--etcd", endpoints)


class Counter:
    """A word on each of two nodes; both must equal the number of acknowledged increments."""

    def __init__(self, session):
        self.session = session
        self.expected_value = 0

    def commit_increment(self):
        wait_until(self.try_increment, "a commit", TIMEOUT_SECONDS)

    def try_increment(self):
        transaction = minitx.Minitransaction()
        for node_id in (0, 1):
            transaction.compare(node_id, 0, self.expected_value.to_bytes(8, "little"))
            transaction.add(node_id, 0, 1)
        try:
            result = self.session.execute(transaction, timeout=TIMEOUT_SECONDS)
        except minitx.AbortedError:
            return False
        assert result.committed, f"expected_value={self.expected_value} result={result}"
        self.expected_value += 1
        return True


@pytest.fixture
def counter(cluster):
    with minitx.connect(cluster.cluster_file) as client:
        counter = Counter(client.create_session())
        counter.commit_increment()
        yield counter
        counter.commit_increment()


def get_manager_roles(cluster):
    return sorted(manager["role"] for manager in cluster.get_status()["managers"])


def wait_for_leader_pid(cluster, excluded_pid=None):
    def find_pid():
        managers = cluster.get_status()["managers"]
        pids = {manager["pid"] for manager in managers if manager["role"] == "leader"}
        return next(iter(pids - {excluded_pid}), None)

    return wait_until(find_pid, "a leading manager")


def fail_over_primary(cluster, counter, node_id):
    old_failure_epoch = cluster.get_status()["failure_epoch"]
    kill_process(cluster.get_primary(node_id)["pid"])
    counter.commit_increment()
    wait_until(
        lambda: cluster.get_status()["failure_epoch"] > old_failure_epoch, "a new failure epoch"
    )


def test_a_standby_replaces_a_killed_manager_and_then_a_killed_primary(cluster, counter):
    assert get_manager_roles(cluster) == ["leader", "standby", "standby"]
    old_pid = wait_for_leader_pid(cluster)
    kill_process(old_pid)
    counter.commit_increment()
    wait_for_leader_pid(cluster, excluded_pid=old_pid)
    assert get_manager_roles(cluster) == ["down", "leader", "standby"]
    fail_over_primary(cluster, counter, node_id=0)
    cluster.start()
    cluster.wait_until_healthy()


def test_a_lost_host_is_replaced_with_its_manager(cluster, counter, hosts):
    new_host = hosts[0].rpartition(".")[0] + ".9"
    cluster.stop("--host", hosts[0], "--kill")
    cluster.run("replace", "--host", hosts[0], "--with", new_host)
    cluster.wait_until_healthy()
    cluster.stop("--manager", 1)
    cluster.stop("--manager", 2)
    fail_over_primary(cluster, counter, node_id=0)
    assert cluster.get_status()["managers"][0]["address"].startswith(f"{new_host}:")


@pytest.mark.parametrize("has_leader", [True, False])
def test_a_replaced_manager_exits_instead_of_leading(cluster, hosts, has_leader):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    old_pid = cluster.get_status()["managers"][0]["pid"]
    for index in range(1 if has_leader else 3):
        cluster.stop("--manager", index, "--kill")
    if has_leader:
        wait_for_leader_pid(cluster, excluded_pid=old_pid)
    cluster.run("replace", "--manager", 0, "--with", hosts[1], "--no-start")
    if not has_leader:
        cluster.start("--manager", 0)
        # The leader stores this after the file's former_addresses.
        cluster.run("add-nodes", "--nodes", 1, "--no-start")
    cluster.stop("--kill")
    result = run_minitx("manager", "--manager", 0, "--cluster", old_file, check=False,
                        timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and "has been replaced" in result.stderr


def test_only_a_saved_move_makes_a_manager_a_former_one(cluster, hosts):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    for index in [1, 2]:
        cluster.stop("--manager", index, "--kill")
    wait_for_leader_pid(cluster)

    def replace_manager(index, file):
        return run_minitx("replace", "--manager", index, "--with", hosts[0], "--no-start",
                          "--cluster", file, check=False)

    descriptor = os.open(f"{cluster.cluster_file}.lock", os.O_RDWR | os.O_CREAT, 0o600)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    result = replace_manager(1, cluster.cluster_file)
    os.close(descriptor)
    assert "cannot lock" in result.stderr
    assert replace_manager(2, cluster.cluster_file).returncode == 0
    # With the new file, the leader stores the former address even if `replace` missed it.
    cluster.stop("--manager", 0, "--kill")
    cluster.start("--manager", 0)
    cluster.run("add-nodes", "--nodes", 1, "--no-start")
    error = replace_manager(1, old_file).stderr
    assert "lists a replaced manager" in error and f"address={hosts[2]}:" in error


def test_an_idle_only_manager_is_unhealthy_without_etcd(allocate_cluster, hosts, etcd_members):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--etcd", f"http://{hosts[0]}:7379",
                             "--manager-hosts", hosts[0])
    cluster.wait_until_healthy()
    # The manager stores the last persisted LSNs within 1.5 s, and then has no change to write.
    time.sleep(3)
    etcd_members[0].kill()
    wait_until(lambda: not cluster.get_status()["healthy"], "an unhealthy status", timeout=20)


def test_running_replicas_learn_of_added_managers(allocate_cluster, hosts, etcd_members):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--etcd", f"http://{hosts[0]}:7379",
                             "--manager-hosts", hosts[0])
    cluster.run("add-managers")
    cluster.stop("--manager", 0)
    wait_for_leader_pid(cluster)
    kill_process(cluster.get_primary(0)["pid"])
    cluster.run("write", 0, 0, "x", "--timeout", f"{TIMEOUT_SECONDS}s")


def test_replace_refuses_a_file_from_before_add_managers(allocate_cluster, hosts, etcd_members):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--etcd", f"http://{hosts[0]}:7379",
                             "--manager-hosts", hosts[0])
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    cluster.run("add-managers")
    cluster.stop("--manager", 0)
    wait_for_leader_pid(cluster)
    new_host = hosts[0].rpartition(".")[0] + ".9"
    result = run_minitx("replace", "--manager", 0, "--with", new_host, "--no-start",
                        "--cluster", old_file, check=False)
    assert result.returncode != 0 and "list of managers is outdated" in result.stderr


def test_replace_refuses_a_file_from_before_the_move_of_a_running_manager(cluster, hosts):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    subnet = hosts[0].rpartition(".")[0]
    cluster.stop("--manager", 0, "--kill")
    wait_for_leader_pid(cluster)
    cluster.run("replace", "--manager", 0, "--with", f"{subnet}.8")
    wait_until(lambda: "down" not in get_manager_roles(cluster), "the new manager")
    result = run_minitx("replace", "--manager", 0, "--with", f"{subnet}.9", "--no-start",
                        "--cluster", old_file, check=False)
    assert result.returncode != 0 and "list of managers is outdated" in result.stderr


def test_status_reports_a_standby_that_does_not_reach_etcd(cluster):
    cluster.stop("--manager", 2, "--kill")
    wait_for_leader_pid(cluster)
    standby_file = cluster.directory / "standby.toml"
    standby_file.write_text(cluster.cluster_file.read_text().replace(":7379", ":7378"))
    run_minitx("up", "--manager", 2, "--cluster", standby_file)
    try:
        wait_until(lambda: ":7378" in str(cluster.get_status()["problems"]), "the etcd error")
        assert get_manager_roles(cluster) == ["leader", "standby", "standby"]
        assert cluster.run("status", "--check", check=False).returncode == 1
    finally:
        run_minitx("down", "--manager", 2, "--kill", "--cluster", standby_file)


def test_status_is_healthy_again_after_an_outage_of_etcd(cluster, etcd_members):
    for member in etcd_members:
        member.send_signal(signal.SIGSTOP)
    wait_until(lambda: str(cluster.get_status()["problems"]).count("cannot use etcd") == 3,
               "the etcd error of every manager")
    for member in etcd_members:
        member.send_signal(signal.SIGCONT)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("serves_again", [False, True])
def test_salvage_refuses_a_plan_that_etcd_has_outdated(
    allocate_cluster, hosts, etcd_members, serves_again
):
    cluster = start_on_hosts(allocate_cluster(), hosts[:1], "--replicas", 1,
                             "--etcd", f"http://{hosts[0]}:7379")
    directory = cluster.directory
    cluster.run("write", 0, 0, "old", "--timeout", "60s")
    cluster.stop()
    cluster.run("salvage", "summarize", "--output", directory / "summary")
    cluster.run("salvage", "plan", directory / "summary", "--output", directory / "plan")
    if serves_again:
        snapshot = shutil.copytree(directory / "data", directory / "snapshot")
        cluster.start()
        cluster.run("write", 0, 0, "new", "--timeout", "60s")
        cluster.stop()
        shutil.rmtree(directory / "data")
        snapshot.rename(directory / "data")
    for step in [("export", "--output", directory / "salvaged"), ("cutover",)]:
        result = cluster.run("salvage", *step, "--plan", directory / "plan", check=not serves_again)
        assert ("etcd has changed" in result.stderr) == serves_again == (result.returncode == 1)


def delete_etcd_keys(address, prefix):
    first_key, range_end = (base64.b64encode(prefix.encode() + suffix) for suffix in (b"", b"\xff"))
    connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    connection.request("POST", "/v3/kv/deleterange",
                       json.dumps({"key": first_key.decode(), "range_end": range_end.decode()}))
    assert "deleted" in json.load(connection.getresponse())
    connection.close()


def test_the_membership_survives_the_loss_of_etcds_keys(cluster, counter, hosts):
    old_text = cluster.cluster_file.read_text()
    cluster.stop("--manager", 0, "--kill")
    wait_for_leader_pid(cluster)
    cluster.run("replace", "--manager", 0, "--with", hosts[1], "--no-start")
    cluster.run("enlarge", "--size", "2GiB")
    cluster.stop("--kill")
    delete_etcd_keys(f"{hosts[0]}:7379", prefix="/")
    cluster.cluster_file.write_text(old_text)
    for selection in [("--manager", 1), ("--node", 0), ("--node", 1)]:
        cluster.start(*selection)
    counter.commit_increment()
    assert [node["size_bytes"] for node in cluster.get_status()["nodes"]] == [2 << 30] * 2
    result = cluster.run("replace", "--manager", 2, "--with", hosts[0], check=False)
    assert "lists a replaced manager" in result.stderr


def test_host_with_the_only_manager_and_one_of_two_replicas_is_replaced(
    allocate_cluster, hosts, etcd_members
):
    cluster = start_on_hosts(allocate_cluster(), hosts[:2], "--replicas", 2,
                             "--manager-hosts", hosts[0], "--etcd", f"http://{hosts[1]}:7379")
    cluster.run("exec", "write 0 0 kept", "write 1 0 kept")
    cluster.wait_until_healthy()
    cluster.stop("--host", hosts[0], "--kill")
    cluster.run("replace", "--host", hosts[0], "--with", hosts[2])
    cluster.wait_until_healthy()
    cluster.run("exec", "compare 0 0 kept", "compare 1 0 kept", "write 0 0 new")


def test_disjoint_halves_approve_only_one_move_of_a_manager(allocate_cluster, hosts, etcd_members):
    cluster = start_on_hosts(allocate_cluster(), hosts[:2], "--replicas", 2,
                             "--manager-hosts", hosts[2], "--etcd", f"http://{hosts[1]}:7379")
    cluster.run("write", 0, 0, "kept")
    cluster.wait_until_healthy()
    old_text = cluster.cluster_file.read_text()

    def move_manager(host, check=True):
        return cluster.run("replace", "--manager", 0, "--with", host, "--no-start", check=check)

    def get_manager_address():
        return tomllib.loads(cluster.cluster_file.read_text())["managers"][0]["address"]

    cluster.stop("--manager", 0, "--kill")
    cluster.stop("--replica", 1, "--kill")
    move_manager(hosts[0])
    first_address = get_manager_address()
    cluster.stop("--replica", 0, "--kill")
    cluster.cluster_file.write_text(old_text)
    cluster.start("--replica", 1)
    result = move_manager(hosts[1], check=False)
    assert result.returncode != 0 and f"--with {hosts[0]} --no-start" in result.stderr
    assert cluster.cluster_file.read_text() == old_text

    # As after an interrupted command, neither the file nor a running replica has the first move.
    move_manager(hosts[0])
    assert get_manager_address() == first_address
    move_manager(hosts[1])
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("exec", "compare 0 0 kept", "write 0 0 new")


def test_only_a_move_without_a_majority_needs_etcd(allocate_cluster, hosts, etcd_members):
    cluster = start_on_hosts(allocate_cluster(), hosts[:2], "--replicas", 2,
                             "--manager-hosts", hosts[0], "--etcd", f"http://{hosts[1]}:7379")
    cluster.wait_until_healthy()
    cluster.stop("--manager", 0, "--kill")
    cluster.stop("--replica", 0, "--kill")
    etcd_members[1].kill()
    etcd_members[1].wait()
    arguments = ["replace", "--manager", 0, "--with", hosts[2], "--no-start"]
    assert "needs etcd" in cluster.run(*arguments, check=False).stderr
    cluster.start("--replica", 0)
    cluster.run(*arguments)


def test_a_repeated_restore_is_refused_or_serves(start_cluster, allocate_cluster, hosts,
                                                 etcd_members):
    source, target = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    backup_directory, data_root = source.directory / "backup", target.directory / "data"
    source.run("backup", "--output", backup_directory)
    run_minitx("init", "--dir", target.directory, "--data-root", data_root, "--nodes", 1,
               "--hosts", ",".join(hosts), "--etcd", f"http://{hosts[0]}:7379", "--for-restore")
    # The first two hosts have written to etcd before the third restores.
    for host in hosts[:2]:
        target.run("restore", "--from", backup_directory, "--host", host)
        target.run("up", "--host", host, check=False)
    wait_for_leader_pid(target)
    wait_until(lambda: target.get_status()["failure_epoch"] > 0, "the backup's failure entries")
    target.run("restore", "--from", backup_directory, "--host", hosts[2])
    target.start()
    target.run("write", 0, 0, "x", "--timeout", f"{TIMEOUT_SECONDS}s")
    # The failover's entry records the update in etcd.
    kill_process(target.get_primary(0)["pid"])
    target.run("write", 0, 0, "y", "--timeout", f"{TIMEOUT_SECONDS}s")
    target.stop("--kill")
    shutil.rmtree(data_root)
    result = target.run("restore", "--from", backup_directory, check=False)
    assert result.returncode != 0 and "the target has served" in result.stderr
    assert not data_root.exists()

    delete_etcd_keys(f"{hosts[0]}:7379", prefix=result.stderr.split()[-1])
    target.run("restore", "--from", backup_directory)
    target.start()
    target.run("write", 0, 0, "z", "--timeout", f"{TIMEOUT_SECONDS}s")


def test_restore_refuses_a_target_of_another_backup(start_cluster, allocate_cluster, hosts,
                                                    etcd_members):
    source, target = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    data_root = target.directory / "data"
    source.run("backup", "--output", source.directory / "first")
    source.stop()
    source.start()
    source.run("backup", "--output", source.directory / "second")
    run_minitx("init", "--dir", target.directory, "--data-root", data_root, "--nodes", 1,
               "--hosts", ",".join(hosts), "--etcd", f"http://{hosts[0]}:7379", "--for-restore")
    target.run("restore", "--from", source.directory / "first")
    target.start()
    target.stop("--kill")
    shutil.rmtree(data_root)
    result = target.run("restore", "--from", source.directory / "second", check=False)
    assert result.returncode != 0 and "another backup" in result.stderr
    assert not data_root.exists()


def test_a_host_without_access_to_etcd_restores(start_cluster, allocate_cluster, hosts):
    source, target = start_cluster(node_count=1, replica_count=1), allocate_cluster()
    source.run("backup", "--output", source.directory / "backup")
    run_minitx("init", "--dir", target.directory, "--data-root", target.directory / "data",
               "--nodes", 1, "--hosts", ",".join(hosts), "--etcd", f"http://{hosts[0]}:7379",
               "--for-restore")
    result = target.run("restore", "--from", source.directory / "backup", check=False)
    assert result.returncode == 0 and "warning: cannot check" in result.stderr


@pytest.mark.parametrize("is_only_manager", [False, True])
def test_a_standby_replaces_a_leader_that_no_replica_reaches(allocate_cluster, hosts, etcd_members,
                                                             is_only_manager):
    cluster = start_on_hosts(allocate_cluster(), hosts, "--etcd", f"http://{hosts[0]}:7379",
                             "--manager-hosts", hosts[0])
    old_text = cluster.cluster_file.read_text()
    cluster.run("add-managers")
    address = cluster.get_status()["managers"][0]["address"]
    for index in range(3):
        cluster.stop("--manager", index, "--kill")
    # This manager reaches etcd, but listens at an address that no replica knows.
    isolated_file = cluster.directory / "isolated.toml"
    isolated_address = address.replace(hosts[0], hosts[0].rpartition(".")[0] + ".9")
    text = old_text if is_only_manager else cluster.cluster_file.read_text()
    isolated_file.write_text(text.replace(address, isolated_address))
    with run_in_background(MINITX, "manager", "--manager", 0, "--cluster", isolated_file):
        wait_until(lambda: f"leader {isolated_address}" in
                   run_minitx("status", "--cluster", isolated_file).stdout, "the isolated leader")
        with run_in_background(MINITX, "manager", "--manager", 1,
                               "--cluster", cluster.cluster_file):
            wait_for_leader_pid(cluster)
            cluster.stop("--node", 0, "--replica", 0, "--kill")
            cluster.run("write", 0, 0, "x", "--timeout", f"{TIMEOUT_SECONDS}s")


def test_a_paused_leader_returns_as_a_standby(cluster, counter):
    old_pid = wait_for_leader_pid(cluster)
    primary_pid = cluster.get_primary(1)["pid"]
    os.kill(old_pid, signal.SIGSTOP)
    kill_process(primary_pid)
    counter.commit_increment()
    os.kill(old_pid, signal.SIGCONT)
    wait_until(
        lambda: get_manager_roles(cluster) == ["leader", "standby", "standby"], "a single leader"
    )
    fail_over_primary(cluster, counter, node_id=0)


def test_failover_needs_a_majority_of_etcd_and_commits_need_none(cluster, counter, etcd_members):
    etcd_members[0].kill()
    fail_over_primary(cluster, counter, node_id=0)
    for member in etcd_members:
        member.kill()
    wait_until(lambda: "leader" not in get_manager_roles(cluster), "the leader to step down")
    counter.commit_increment()


def test_watermarks_outlast_every_manager(cluster):
    expect_wait_beside_a_reverted_copy(cluster)


def test_primary_moves_back_while_a_standby_answers(cluster, counter):
    preferred_address = cluster.get_replicas(0)[0]["address"]
    fail_over_primary(cluster, counter, 0)
    cluster.start()
    wait_until(lambda: cluster.get_primary(0)["address"] == preferred_address, "the failback")


def test_salvage_reads_the_evidence_in_etcd(cluster, etcd_members):
    data_directory, old_directory = cluster.directory / "data", cluster.directory / "old"
    cluster.wait_until_healthy()
    cluster.stop()
    shutil.copytree(data_directory, old_directory)
    cluster.start()
    cluster.stop()
    assert cluster.run_json("salvage", "--dry-run")["is_lossless"]
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    assert not cluster.run_json("salvage", "--dry-run")["is_lossless"]

    for member in etcd_members:
        member.kill()
        member.wait()
    assert "--without etcd" in cluster.run("salvage", "--dry-run", check=False).stderr
    cluster.run("salvage", "--dry-run", "--without", "etcd")


def test_status_reports_a_standby_that_may_not_write(allocate_cluster, hosts, etcd_members):
    def post_request(path, body):
        with contextlib.closing(http.client.HTTPConnection(hosts[0], 7379, timeout=60)) as etcd:
            etcd.request("POST", f"/v3/auth/{path}", json.dumps(body))
            assert etcd.getresponse().status == 200

    def write_user(directory, name):
        (directory / "credentials/etcd_user").write_text(f"{name}:password")
        (directory / "credentials/etcd_user").chmod(0o600)

    cluster = start_on_hosts(allocate_cluster(), hosts, "--tls",
                             "--etcd", f"http://{hosts[0]}:7379")
    cluster.stop()
    for name in ("root", "reader"):
        post_request("user/add", {"name": name, "password": "password"})
        post_request("role/add", {"name": name})
        post_request("user/grant", {"user": name, "role": name})
    # The keys from "/" to "0".
    permission = {"permType": "READ", "key": "Lw==", "range_end": "MA=="}
    post_request("role/grant", {"name": "reader", "perm": permission})
    post_request("enable", {})
    write_user(cluster.directory, "root")
    cluster.start("--manager", 0)
    standby_directory = cluster.directory / "standby"
    shutil.copytree(cluster.directory / "credentials", standby_directory / "credentials")
    shutil.copy(cluster.cluster_file, standby_directory)
    write_user(standby_directory, "reader")
    with run_in_background(MINITX, "manager", "--manager", 2, "--cluster", standby_directory):
        # A takeover would also show the error, but only without a leader.
        wait_until(lambda: any(
            problem["cause"].startswith("the manager cannot use etcd")
            and "permission denied" in problem["cause"]
            for problem in cluster.get_status()["problems"]), "the etcd error")
