"""Clients that are built outside the checkout, against installed files."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, run_program

# One worker runs them all, so that the package is built once.
pytestmark = pytest.mark.xdist_group("packaging")

PYTHON_CLIENT = """
import sys, minitx
assert minitx.__file__.startswith(sys.argv[2]), minitx.__file__
with minitx.connect(sys.argv[1]) as client:
    transaction = minitx.Minitransaction()
    transaction.add(0, 0, 1)
    assert client.create_session().execute(transaction).committed
"""


@pytest.fixture(scope="module")
def package_root(tmp_path_factory):
    """The unpacked Debian package."""
    directory = tmp_path_factory.mktemp("package")
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory,
                timeout=600)
    (package_file,) = directory.glob("minitx_*.deb")
    run_program("dpkg-deb", "--raw-extract", package_file, directory / "root")
    return directory / "root"


@pytest.fixture
def source_directory(tmp_path):
    return shutil.copytree(Path(__file__).parent / "installed_client", tmp_path / "source")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=1, replica_count=1)


def read_counter(prefix, cluster):
    return run_program(prefix / "bin/minitx", "read", "--cluster", cluster.cluster_file, 0, 0, 1)


def test_cmake_client_builds_against_cmake_install(cluster, source_directory, tmp_path):
    prefix, build_directory = tmp_path / "prefix", tmp_path / "build"
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    run_program("cmake", "-S", source_directory, "-B", build_directory, CMAKE_PREFIX_PATH=prefix)
    run_program("cmake", "--build", build_directory)
    run_program(build_directory / "installed_client", cluster.cluster_file)
    assert read_counter(prefix, cluster) == "01\n"


def test_pkg_config_client_builds_against_the_package(cluster, source_directory, package_root):
    prefix, program = package_root / "usr", source_directory / "client"
    flags = run_program(
        "pkg-config", "--cflags", "--libs", "minitx", PKG_CONFIG_PATH=prefix / "lib/pkgconfig"
    )
    run_program("g++", "-std=c++20", source_directory / "client.cc", "-o", program, *flags.split())
    run_program(program, cluster.cluster_file, LD_LIBRARY_PATH=prefix / "lib")
    assert read_counter(prefix, cluster) == "01\n"


def test_application_of_an_earlier_release_does_not_load_the_library(package_root, tmp_path):
    """Releases up to 0.3.0 share one soname, although their public types differ."""
    source_file, program = tmp_path / "main.c", tmp_path / "application"
    source_file.write_text("int main(void) { return 0; }")
    run_program("gcc", "-shared", "-Wl,-soname,libminitx.so.0", "-o", tmp_path / "libminitx.so",
                source_file)
    run_program("gcc", source_file, f"-L{tmp_path}", "-Wl,--no-as-needed", "-lminitx",
                "-o", program)
    result = subprocess.run([program], env={"LD_LIBRARY_PATH": package_root / "usr/lib"},
                            capture_output=True, text=True, timeout=60)
    assert "libminitx.so.0: cannot open shared object file" in result.stderr


@pytest.mark.parametrize("options", ["-O2", "-O3 -flto"])
def test_coroutine_needs_no_compiler_option(cluster, source_directory, options):
    program, library_directory = source_directory / "program", BUILD_DIRECTORY / "lib"
    run_program(
        "g++", "-std=c++20", *options.split(), source_directory / "coroutine_loop.cc", "-o",
        program, f"-I{REPOSITORY / 'include'}", f"-L{library_directory}", "-lminitx", timeout=600,
    )
    assert run_program(program, cluster.cluster_file, LD_LIBRARY_PATH=library_directory) == "8\n"


def test_bench_is_a_separate_program_of_the_package(cluster, package_root, tmp_path):
    program = package_root / "usr/bin/minitx"
    arguments = ["bench", "kv", "--overwrite", "--cluster", cluster.cluster_file,
                 "--duration", "100ms"]
    assert "updates/s" in run_program(program, *arguments, "--warm-up", "0s")
    copy = shutil.copy(program, tmp_path)
    result = subprocess.run([copy, *arguments], capture_output=True, text=True)
    assert result.returncode == 1 and f"{copy}-bench" in result.stderr


def test_python_client_runs_from_the_package_and_from_pip(cluster, package_root, tmp_path):
    prefix, source_directory = package_root / "usr", tmp_path / "source"
    shutil.copytree(REPOSITORY / "python", source_directory / "python")
    shutil.copy(REPOSITORY / "pyproject.toml", source_directory)
    run_program(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                "--target", tmp_path / "site", source_directory)
    for directory in [prefix / "lib/python3/dist-packages", tmp_path / "site"]:
        run_program(sys.executable, "-c", PYTHON_CLIENT, cluster.cluster_file, directory,
                    PYTHONPATH=directory, LD_LIBRARY_PATH=prefix / "lib")
    assert read_counter(prefix, cluster) == "02\n"


def test_package_declares_its_libraries_and_units(package_root):
    assert "libssl3" in (package_root / "DEBIAN/control").read_text()
    unit_directory = package_root / "usr/lib/systemd/system"
    assert sorted(path.name for path in unit_directory.iterdir()) == [
        "minitx-exporter.service", "minitx-manager.service", "minitx-node@.service",
        "minitx-proxy.service", "minitx.target"
    ]
    assert "minitx node --node %i" in (unit_directory / "minitx-node@.service").read_text()


def test_systemd_accepts_the_units_and_never_stops_restarting_them(package_root):
    unit_files = sorted((package_root / "usr/lib/systemd/system").iterdir())
    # The package root lacks systemd's own units.
    result = subprocess.run(
        ["systemd-analyze", "verify", f"--root={package_root}", "--recursive-errors=no",
         *(path.name.replace("@", "@0") for path in unit_files)],
        capture_output=True, text=True, timeout=60,
    )
    assert (result.returncode, result.stderr) == (0, "")
    for path in unit_files:
        assert path.suffix != ".service" or "\nStartLimitIntervalSec=0\n" in path.read_text()


def test_a_stop_of_the_target_waits_for_each_service_at_least_as_long_as_down(package_root):
    """`systemctl stop` waits only for the units that are ordered after its argument."""
    service_files = list((package_root / "usr/lib/systemd/system").glob("*.service"))
    assert service_files
    for path in service_files:
        settings = dict(line.split("=", 1) for line in path.read_text().splitlines() if "=" in line)
        assert "minitx.target" in settings["After"].split()
        # A replica's repair from memory has no time limit.
        is_replica = path.name == "minitx-node@.service"
        assert settings["TimeoutStopSec"] == ("infinity" if is_replica else "2min")


def test_package_has_executable_maintainer_scripts(package_root):
    for name in ["postinst", "prerm", "postrm"]:
        path = package_root / "DEBIAN" / name
        assert path.stat().st_mode & 0o777 == 0o755
        run_program("sh", "-n", path)
    assert "daemon-reload" in (package_root / "DEBIAN/postrm").read_text()


def test_package_removes_the_bytecode_of_its_python_client(package_root):
    directory = package_root / "usr/lib/python3/dist-packages/minitx"
    run_program(sys.executable, "-m", "compileall", "-q", directory)
    assert (directory / "__pycache__").is_dir()
    # With `remove`, the script would also stop this machine's services.
    run_program(package_root / "DEBIAN/prerm", "upgrade", DPKG_ROOT=package_root)
    assert not (directory / "__pycache__").exists()


def test_package_has_the_changelog_where_the_manual_links_to_it(package_root):
    manual_directory = package_root / "usr/share/doc/minitx/docs"
    assert "(../CHANGELOG.md#upgrade-steps)" in (manual_directory / "operations.md").read_text()
    assert "### Upgrade steps" in (manual_directory / "../CHANGELOG.md").read_text()
