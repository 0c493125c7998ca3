"""Input files mean the same however an editor saved them, and paths are printed safely."""

import os
import tomllib

import pytest
from local_cluster import run_minitx
from loopback_hosts import reserve_hosts, start_on_hosts

LINE_BREAKS = ["\n", "\r\n", "\r", "\v", "\f", "\x85", "\u2028", "\u2029"]
ENCODINGS = ["utf-8-sig", "utf-16-le", "utf-16-be", "utf-32-le", "utf-32-be"]


def list_variants(text):
    variants = [text.replace("\n", line_break).encode() for line_break in LINE_BREAKS]
    for encoding in ENCODINGS:
        mark = "" if encoding == "utf-8-sig" else "\ufeff"
        variants.append((mark + text.replace("\n", "\r\n")).encode(encoding))
    return variants


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


def test_comment_does_not_hide_a_compare(cluster, tmp_path):
    path = tmp_path / "items"
    for index, contents in enumerate(list_variants("# guard\ncompare 0 0 yes\nwrite 0 8 é\n")):
        path.write_bytes(contents)
        cluster.run("write", 0, 0, "zeros:10")
        assert cluster.run("exec", "--file", path, check=False).returncode == 3, index
        cluster.run("write", 0, 0, "yes")
        cluster.run("exec", "--file", "-", input=contents, text=False)
        assert cluster.run("read", 0, 8, 3, "--raw").stdout == "é\0"
    for line_break in LINE_BREAKS:
        items = [f"# guard{line_break}compare 0 0 no!", "write 0 16 x"]
        assert cluster.run("exec", *items, check=False).returncode == 3


@pytest.mark.parametrize("contents, message", [
    ("# guard\ncompare 0 0 a\n".encode("utf-16-le"), "NUL character at offset=1"),
    ("write 0 0 a".encode("utf-16")[:-1], "not valid UTF-16: offset=22"),
])
def test_undecodable_items_are_refused(cluster, contents, message):
    result = cluster.run("exec", "--file", "-", input=contents, text=False, check=False)
    assert result.returncode == 2 and message in result.stderr.decode()


def test_comment_does_not_hide_a_host(tmp_path):
    hosts = ["127.0.1.1", "127.0.1.2", "127.0.1.3"]
    path = tmp_path / "hosts"
    for index, contents in enumerate(list_variants("".join(f"{host} # rack\n" for host in hosts))):
        path.write_bytes(contents)
        run_minitx("init", "--dir", tmp_path / str(index), "--nodes", 1, "--hosts-file", path)
        text = (tmp_path / str(index) / "cluster.toml").read_text()
        assert all(f'"{host}:' in text for host in hosts), index


@pytest.mark.parametrize("character", "\xa0\xad\u200b\u200e\u202f\u2060\u3000\u3164\ufe0f\ufeff",
                         ids=ascii)
def test_init_refuses_an_invisible_character_in_a_name(tmp_path, character):
    path = tmp_path / "hosts"
    path.write_text(f"127.0.0.1 rack-a # {character}\n127.0.0.2 rack-a{character}\n")
    for location, arguments in [
        ("hosts:2", ["--hosts-file", path]),
        ("zone", ["--hosts", f"127.0.0.1@rack{character}a"]),
        ("host", ["--hosts", f"{character}127.0.0.1"]),
        ("--data-root", ["--hosts", "127.0.0.1", "--data-root", f"{tmp_path}/data{character}"]),
        ("etcd", ["--hosts", "127.0.0.1", "--etcd", f"http://localhost{character}:1"]),
    ]:
        result = run_minitx("init", "--dir", tmp_path / "new", "--nodes", 1, *arguments,
                            check=False)
        assert result.returncode == 2 and location in result.stderr, result.stderr
        assert f"\\u{ord(character):04X}" in result.stderr
    assert not (tmp_path / "new").exists()


def test_zones_that_look_the_same_are_one_zone(allocate_cluster):
    cluster, hosts = allocate_cluster(), reserve_hosts(4)
    zones = ["gen\xe8ve", "gene\u0300ve", "east", "east"]
    start_on_hosts(cluster, [f"{host}@{zone}" for host, zone in zip(hosts, zones)],
                   "--replicas", 2)
    cluster.run("add-nodes", "--nodes", 4)
    nodes = tomllib.loads(cluster.cluster_file.read_text())["nodes"]
    assert len(nodes) == 6
    for node in nodes:
        indexes = [hosts.index(replica["address"].split(":")[0]) for replica in node["replicas"]]
        assert sorted(index // 2 for index in indexes) == [0, 1]


def test_cluster_file_takes_an_invisible_character_only_as_an_escape(cluster):
    cluster.run("write", 0, 0, "kept")
    cluster.stop()
    (cluster.directory / "node-0-0").rename(cluster.directory / "node-0-0\xa0")
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("node-0-0", "node-0-0\xa0"))
    result = cluster.run("up", "--format", check=False)
    assert result.returncode == 2 and '"node-0-0\\u00A0"' in result.stderr
    cluster.cluster_file.write_text(text.replace("node-0-0", "node-0-0\\u00a0"))
    cluster.start()
    assert cluster.run("read", 0, 0, 4, "--raw").stdout == "kept"


def test_cluster_file_is_read_and_edited(cluster):
    text = cluster.cluster_file.read_text()
    for index, contents in enumerate(list_variants(text)):
        cluster.cluster_file.write_bytes(contents)
        cluster.run("enlarge", "--size", f"{65 + index}MiB")
        assert f'size = "{65 + index}MiB"' in cluster.cluster_file.read_text()


def test_redirected_report_is_merged(cluster, tmp_path):
    report = cluster.run("bench", "kv", "--overwrite", "--duration", "100ms", "--warm-up", "0s",
                         "--json").stdout
    path = tmp_path / "report.json"
    outputs = set()
    for contents in list_variants(report):
        path.write_bytes(contents)
        outputs.add(run_minitx("bench", "merge", path).stdout)
    assert len(outputs) == 1


def test_output_escapes_control_characters_in_paths(allocate_cluster, tmp_path):
    cluster = allocate_cluster()
    cluster.__init__(tmp_path / "é\x1b[2J\r\u009b")
    backup_directory = tmp_path / "é\x1b[2J\r\u009bbackup"
    for arguments in [
        ["up", "--dir", cluster.directory, "--nodes", 1, "--replicas", 1],
        ["status", "--all", "--cluster", cluster.directory],
        ["backup", "--output", backup_directory, "--cluster", cluster.directory],
        ["backup", "--output", backup_directory, "--cluster", cluster.directory],
        ["inspect", backup_directory],
        ["init", "--dir", backup_directory, "--nodes", 1, "--hosts", "127.0.0.1", "--tls"],
    ]:
        result = run_minitx(*arguments, text=False, check=False)
        output = (result.stdout + result.stderr).decode()
        assert "é\\x1b[2J\\r" in output and output.replace("\n", "").isprintable(), output


def test_init_refuses_a_path_that_is_not_utf_8(tmp_path):
    result = run_minitx("init", "--dir", tmp_path / "new", "--nodes", 1, "--hosts", "127.0.0.1",
                        "--tls", "--data-root", os.fsdecode(b"/srv/caf\xe9"), check=False)
    assert result.returncode == 2 and "caf\\xe9" in result.stderr and "UTF-8" in result.stderr
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize("arguments, contents", [
    (["--file", "-"], b"compare 0 0 -\nwrite 0 8 x\n"),
    (["--file", "-"], b"compare 0 0 file:/dev/null\nwrite 0 8 x\n"),
    (["--file", "-"], b'compare 0 0 ""\nwrite 0 8 x\n'),
    (["--file", "-"], b"write 0 8 x # then\rcompare 0 0 no\n"),
    (["--file", "-"], b"write 0 8 x\n\xef\xbb\xbfcompare 0 0 no\n"),
    (["--file", "-"], b"write 0 8 x\n\x1acompare 0 0 no\n"),
    (["--file", "-"], b"# guard\x1bEcompare 0 0 no\nwrite 0 8 x\n"),
    (["--file", "-"], b"# guard\x1ecompare 0 0 no\nwrite 0 8 x\n"),
    (["--file", "-"], b"# guard\n" + "compare 0 0 no\n".encode("utf-16") + b"write 0 8 x\n"),
    (["write 0 8 -", "compare 0 0 -"], b"x"),
    (["write 0 8 x\ncompare 0 0 no"], b""),
    (["\n # guard\n\rcompare 0 0 no", "write 0 8 x"], b""),
])
def test_no_input_drops_a_compare(cluster, arguments, contents):
    result = cluster.run("exec", *arguments, input=contents, text=False, check=False)
    assert result.returncode in (2, 3), result.stdout
