"""Invalid arguments give exit code 2 or InvalidArgumentError."""

import minitx
import pytest

DATA_MAP_OFFSET = 0x6D61700000000000


def test_invalid_arguments_get_the_documented_error(start_cluster, tmp_path):
    cluster, path = start_cluster(1, 1), tmp_path / "missing"
    for arguments in [
        ["read", 0, DATA_MAP_OFFSET, 8], ["exec", "--file", path], ["write", 0, 0, f"file:{path}"],
        ["exec", f"write 0 0 file:{path}"], ["load", 0, 0, path],
    ]:
        assert cluster.run(*arguments, check=False).returncode == 2, arguments
    with minitx.connect(cluster.cluster_file) as client:
        with pytest.raises(minitx.InvalidArgumentError, match="build_transaction"):
            minitx.execute_with_retry(client.create_session(), minitx.Minitransaction())


def test_read_of_the_data_map_is_out_of_range(start_cluster):
    with minitx.connect(start_cluster(1, 1).cluster_file) as client:
        transaction = minitx.Minitransaction().read(0, DATA_MAP_OFFSET, 8)
        with pytest.raises(minitx.InvalidArgumentError, match=str(DATA_MAP_OFFSET)):
            client.create_session().execute(transaction, timeout=60)
