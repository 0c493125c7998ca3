"""Commands that need no running cluster."""

import shlex

import pytest
from local_cluster import run_minitx


def test_unknown_command_is_a_usage_error():
    result = run_minitx("statsu", check=False)
    assert result.returncode == 2
    assert "statsu" in result.stderr


def test_config_names_the_line_of_an_error(tmp_path):
    (tmp_path / "cluster.toml").write_text("version = 1\nnode = 3\n")
    result = run_minitx("config", "--cluster", tmp_path, check=False)
    assert result.returncode == 2
    assert 'cluster.toml:2: unknown key "node"' in result.stderr


CLUSTER_COMMANDS = [
    "up", "down", "format", "status", "config", "manager", "node --node 0", "read 0 0 1",
    "write 0 0 a", "exec 'read 0 0 1'", "load 0 0 /dev/null", "add-nodes --nodes 1",
    "enlarge --size 1GiB", "replace --host a --with b", "top",
    "add-managers", "resume --without a --disks-destroyed",
    "salvage --dry-run", "salvage summarize --output unused",
    "exporter", "backup --output unused", "fs check", "fs format", "fs mount .", "bench kv",
    "bench fs", "bench hot", "bench populate --fill 0.5",
]


@pytest.mark.parametrize("command", CLUSTER_COMMANDS)
def test_cluster_option_overrides_the_environment(command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MINITX_CLUSTER", "from-environment")
    arguments = shlex.split(command)
    assert "from-environment" in run_minitx(*arguments, check=False).stderr
    assert "from-option" in run_minitx(*arguments, "--cluster", "from-option", check=False).stderr


@pytest.mark.parametrize("arguments, expected_error", [
    (["down", "--node", ""], "--node: the value is empty"),
    (["down", "--host", ""], "--host: the value is empty"),
    (["down", "--node", "010"], "node_id=10"),
    (["down", "--replica", "-1"], "-1 is negative"),
    (["write", 0, 0, "a", "--mask", ""], "--mask: the value is empty"),
    (["write", 0, 0, "file:/dev/zero"], "/dev/zero is too large"),
    (["read", 0, 0, 1, "--timeout", 0], "--timeout: the duration must be positive"),
    (["exec", r'write 0 0 "a\nb"'], "unknown escape"),
    (["add-nodes", "--nodes", 1, "--node-size", 0], "invalid node size 0B"),
    (["bench", "fs", "--node-mix", "1,2", "--json"], "expected three weights"),
    (["bench", "merge", "."], "not a benchmark report: path=."),
    (["read", 0, "1.3K", 1], "invalid offset"),
    (["write", 0, 0, "u64:9007199254740993.0"], "invalid u64"),
    (["init", "--dir", "other", "--nodes", 1, "--hosts", "a,b,A"], "host A is listed twice"),
])
def test_invalid_argument_is_a_usage_error(arguments, expected_error, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MINITX_CLUSTER", ".")
    run_minitx("init", "--dir", ".", "--nodes", 1, "--hosts", "127.0.0.1")
    result = run_minitx(*arguments, check=False)
    assert result.returncode == 2 and expected_error in result.stderr


def test_config_lists_units_only_if_each_has_one_process(tmp_path):
    def list_units(replica_count):
        directory = tmp_path / str(replica_count)
        run_minitx("init", "--dir", directory, "--nodes", 2, "--replicas", replica_count,
                   "--hosts", "127.0.0.1,127.0.0.2")
        return run_minitx("config", "--cluster", directory, "--units", check=False)

    assert list_units(1).stdout.split() == [
        "minitx-manager.service", "minitx-node@0.service", "minitx-node@1.service"
    ]
    result = list_units(2)
    assert (result.returncode, result.stdout) == (2, "") and "share one unit" in result.stderr
