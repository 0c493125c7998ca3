"""Controls one mount of the fault_disk file system, and damages data directories."""

import random
import subprocess
import tempfile
from pathlib import Path

from promises.environment import FAULT_DISK

# Long enough that a power loss under load usually finds a sync in progress.
NORMAL_SYNC_LATENCY_US = 2000


class FaultDisk:
    def __init__(self, backing_directory: Path, mount_point: Path) -> None:
        """Raises OSError if the mount fails."""
        for directory in (backing_directory, mount_point):
            directory.mkdir(parents=True, exist_ok=True)
        self._process = subprocess.Popen(
            [FAULT_DISK, backing_directory.resolve(), mount_point.resolve()],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True,
        )
        self.send_command(f"latency {NORMAL_SYNC_LATENCY_US}")

    def send_command(self, command: str) -> None:
        """fault_disk/main.cc lists the commands."""
        assert self._process.stdin and self._process.stdout
        print(command, file=self._process.stdin, flush=True)
        if self._process.stdout.readline() != "ok\n":
            raise OSError(f"fault_disk exited: command={command} exit_code={self._process.wait()}")

    def close(self) -> None:
        """Each server on the disk calls this."""
        if self._process.returncode is None:
            self._process.communicate()


def can_mount_disks() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        try:
            FaultDisk(Path(directory, "backing"), Path(directory, "mount")).close()
        except FileNotFoundError:
            raise
        except OSError:
            return False
    return True


def flip_bits(
    directory: Path, generator: random.Random, count: int, pattern: str = "*"
) -> list[str]:
    """Flips bits in nonzero bytes of random files that match, and returns their positions."""
    positions = []
    paths = sorted(path for path in directory.rglob(pattern) if path.is_file())
    for path in generator.choices(paths, k=count) if paths else ():
        data = path.read_bytes().rstrip(b"\0")
        candidates = (generator.randrange(len(data)) for _ in range(10000 if data else 0))
        offset = next((offset for offset in candidates if data[offset]), None)
        if offset is not None:
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes([data[offset] ^ 1 << generator.randrange(8)]))
            positions.append(f"{path.name}@{offset}")
    return positions
