"""Commands that need no running cluster."""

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
