"""Disks that lose unsynced writes in a power failure, and fail with EIO, for processes that preload disk_model.c."""
import collections, fcntl, mmap, os, shutil, signal, struct, subprocess
from cluster import Cluster

FIELDS = [
    "frozen",
    "action",
    "countdown",
    "hit_count",
    "sync_delay_us",
    "ignore_sync",
    "bad_inode",
    "bad_start",
    "bad_end",
]
CUT_DISK, CUT_ALL, EIO_ONCE, EIO_ALWAYS = 1, 2, 3, 4
SECTOR_BYTES = 512


class Control:
    def __init__(self, directory):
        with open(directory + "/control", "w+b") as file:
            file.truncate(4096)
            self.memory = mmap.mmap(file.fileno(), 4096)

    def get_field(self, name):
        return struct.unpack_from("q", self.memory, 8 * FIELDS.index(name))[0]

    def set_fields(self, **values):
        for name, value in values.items():
            struct.pack_into("q", self.memory, 8 * FIELDS.index(name), value)

    def set_rule(self, action, pattern="", skip_count=0):
        """Applies action to the operations that match pattern, such as "rename */manifest", after skip_count of them."""
        self.set_fields(action=0, countdown=skip_count, hit_count=0)
        self.memory[72:328] = pattern.encode().ljust(256, b"\0")
        self.set_fields(action=action)

    def get_last_hit(self):
        return self.memory[328:840].split(b"\0")[0].decode()


class Disk(Control):
    """The files are in self.root. All that is there at a call of start_journal is durable."""

    def __init__(self, directory):
        self.directory, self.root = directory, directory + "/fs"
        os.makedirs(self.root)
        super().__init__(directory)
        self.start_journal()

    def start_journal(self):
        shutil.rmtree(self.directory + "/inodes", True)
        os.mkdir(self.directory + "/inodes")
        open(self.directory + "/journal", "wb").close()
        self.directories = {}
        self.root_entries = self.scan_directory(self.root)

    def scan_directory(self, path):
        entries = self.directories[os.stat(path).st_ino] = {}
        for entry in os.scandir(path):
            if entry.is_dir():
                entries[entry.name] = self.scan_directory(entry.path)
            else:
                entries[entry.name] = entry.inode()
                if not os.path.exists(self.get_inode_path(entry.inode())):
                    os.link(entry.path, self.get_inode_path(entry.inode()))
        return entries

    def get_inode_path(self, inode):
        return "%s/inodes/%d" % (self.directory, inode)

    def freeze_disk(self):
        """Blocks all later operations, and waits for the running one."""
        self.set_fields(frozen=1)
        with open(self.directory + "/journal") as file:
            fcntl.flock(file, fcntl.LOCK_EX)

    def discard_unsynced(self, mode, generator=None):
        """Builds the state after a power failure. No process may have the disk open.

        mode "all" loses all that is unsynced. "data" keeps the directory operations, as a journal commit would, and loses the
        unsynced data. "prefix" keeps a prefix of each directory's operations and "random" a subset; both tear writes by sector.
        "writeback" is "data" during the writeback: each file has its final size, and the unsynced data of its first half.
        """
        operations, writes, lost_writes = (
            collections.defaultdict(list),
            collections.defaultdict(list),
            collections.defaultdict(list),
        )
        directories, by_identity = self.directories, {}
        with open(self.directory + "/journal", "rb") as journal:
            while True:
                position, line = journal.tell(), journal.readline()
                if not line.endswith(b"\n"):
                    break
                kind, inode, *fields = line.decode().split()
                inode = int(inode)
                if kind == "write":
                    start, length, old_size, old_length = map(int, fields)
                    writes[inode].append((position, start, length, old_size, journal.tell(), old_length))
                    journal.seek(old_length, 1)
                elif kind == "truncate":
                    writes[inode].clear()
                elif kind in ("sync", "failed-sync") and inode not in directories:
                    if kind == "failed-sync":
                        lost_writes[inode] += [write for write in writes[inode] if write[0] < int(fields[0])]
                    writes[inode] = [write for write in writes[inode] if write[0] >= int(fields[0])]
                elif kind == "sync":
                    pending = operations[id(directories[inode])]
                    while pending and pending[0][0] < int(fields[0]):
                        self.apply_operation(directories[inode], pending.pop(0))
                elif kind != "failed-sync":
                    entries, target = directories[inode], int(fields[1]) if kind != "unlink" else None
                    by_identity[id(entries)] = entries
                    if kind == "mkdir":
                        directories[target] = target = {}
                    elif kind == "create":
                        directories.pop(target, None)
                    operations[id(entries)].append(
                        (position, kind, fields[0], target, fields[2] if kind == "rename" else None)
                    )
            self.lost_operations = []
            for identity, pending in operations.items():
                kept_count = generator.randint(0, len(pending)) if mode == "prefix" else 0
                for index, operation in enumerate(pending):
                    if (
                        mode in ("data", "writeback")
                        or index < kept_count
                        or (mode == "random" and generator.random() < 0.5)
                    ):
                        self.apply_operation(by_identity[identity], operation)
                    else:
                        self.lost_operations.append(operation[1] + " " + operation[2])
            shutil.rmtree(self.root)
            reachable = self.create_directory(self.root, self.root_entries)
            self.lost_write_count = 0
            for inode in reachable:
                if mode == "writeback" and writes[inode]:
                    self.lost_write_count += len(writes[inode])
                    with open(self.get_inode_path(inode), "r+b") as file:
                        size = os.fstat(file.fileno()).st_size
                        file.truncate(max(writes[inode][0][3], size // 2 // 4096 * 4096))
                        file.truncate(size)
                elif writes[inode] or lost_writes[inode]:
                    self.undo_writes(
                        journal,
                        inode,
                        writes[inode],
                        lost_writes[inode],
                        generator if mode in ("prefix", "random") else None,
                    )
        self.start_journal()

    def undo_writes(self, journal, inode, writes, lost_writes, generator):
        self.lost_write_count += len(writes) + len(lost_writes)
        with open(self.get_inode_path(inode), "r+b") as file:
            sizes = [write[3] for write in writes] + [os.fstat(file.fileno()).st_size]
            kept_sectors, keep_probability = set(), generator.choice([0, 0.5, 0.9]) if generator else 0
            for write in list(reversed(writes)) + list(reversed(lost_writes)):
                _, start, length, _, data_offset, old_length = write
                old_data = os.pread(journal.fileno(), old_length, data_offset).ljust(length, b"\0")
                for sector in range(start // SECTOR_BYTES, (start + length + SECTOR_BYTES - 1) // SECTOR_BYTES):
                    if sector in kept_sectors or (
                        keep_probability and write not in lost_writes and generator.random() < keep_probability
                    ):
                        kept_sectors.add(sector)
                    else:
                        first, end = max(start, sector * SECTOR_BYTES), min(start + length, (sector + 1) * SECTOR_BYTES)
                        os.pwrite(file.fileno(), old_data[first - start : end - start], first)
            file.truncate(generator.choice(sizes) if generator else sizes[0])

    @staticmethod
    def apply_operation(entries, operation):
        _, kind, name, target, source_name = operation
        entries.pop(source_name, None)
        if kind == "unlink":
            entries.pop(name, None)
        else:
            entries[name] = target

    def create_directory(self, path, entries):
        os.mkdir(path, 0o700)
        inodes = set()
        for name, target in entries.items():
            if isinstance(target, dict):
                inodes |= self.create_directory(path + "/" + name, target)
            else:
                os.link(self.get_inode_path(target), path + "/" + name)
                inodes.add(target)
        return inodes


class DiskCluster(Cluster):
    """A cluster with one modelled disk per node. get_disk creates further ones, for archives, backups and exports."""

    def __init__(self, product_directory, directory, *arguments, **options):
        super().__init__(product_directory, os.path.realpath(directory), *arguments, **options)
        self.disks, self.disks_directory = {}, self.directory + "/disks"
        os.mkdir(self.disks_directory)
        self.shared_control = Control(self.disks_directory)
        library = self.directory + "/disk_model.so"
        subprocess.run(
            [
                "cc",
                "-O1",
                "-w",
                "-shared",
                "-fPIC",
                "-o",
                library,
                os.path.dirname(os.path.abspath(__file__)) + "/disk_model.c",
                "-ldl",
            ],
            check=True,
        )
        self.disk_environment = {"LD_PRELOAD": library, "DISK_MODEL_DIRECTORY": self.disks_directory}
        self.environment.update(self.disk_environment)
        self.disk_settings = {}

    def get_disk(self, name):
        if name not in self.disks:
            self.disks[name] = Disk("%s/%s" % (self.disks_directory, name))
            self.disks[name].set_fields(**self.disk_settings)
        return self.disks[name]

    def get_data_directory(self, index):
        return self.get_disk(index).root + "/data"

    def kill_node(self, index):
        """Kills the node between two disk operations. Its unsynced writes stay in the page cache."""
        disk = self.get_disk(index)
        disk.freeze_disk()
        super().kill_node(index)
        disk.set_fields(frozen=0)

    def cut_power(self, names, mode="all", generator=None):
        """Kills the nodes among names at the same instant, and discards what the disks in names have not synced."""
        for name in names:
            self.get_disk(name).set_fields(frozen=1)
        for name in names:
            self.get_disk(name).freeze_disk()
        for name in names:
            if name in self.processes:
                self.signal_node(name, signal.SIGKILL)
        for name in names:
            Cluster.kill_node(self, name)
            self.disks[name].discard_unsynced(mode, generator)
            self.disks[name].set_fields(frozen=0, action=0)
        self.shared_control.set_fields(frozen=0)

    def start_command(self, *arguments):
        os.environ.update(self.disk_environment)
        try:
            return super().start_command(*arguments)
        finally:
            for name in self.disk_environment:
                del os.environ[name]

    def list_files_containing(self, needle):
        found = []
        for disk in self.disks.values():
            for parent, _, names in os.walk(disk.root):
                for name in names:
                    try:
                        with open(parent + "/" + name, "rb") as file:
                            if needle in file.read():
                                found.append(os.path.relpath(parent + "/" + name, self.disks_directory))
                    except OSError:
                        pass
        return sorted(found)


def append_events(cluster, stream_count, prefix="ledger/s", data_bytes=250):
    """Appends one event to each of stream_count new streams, and returns the acknowledged data by stream ID."""
    acknowledged = {}
    for index in range(stream_count):
        stream_id = "%s%d" % (prefix, index)
        data = "payload-of-%s-%s" % (stream_id, os.urandom(data_bytes // 2).hex())
        epoch = cluster.call_checked("/v1/streams/%s/handoff" % stream_id, {"owner": "billing"})["epoch"]
        cluster.call_checked(
            "/v1/streams/%s/records" % stream_id,
            {
                "epoch": epoch,
                "expectedPosition": 0,
                "records": [{"requestId": "r1", "type": "Debited", "schemaVersion": 1, "data": data}],
            },
        )
        acknowledged[stream_id] = data
    return acknowledged


def count_readable_events(cluster, acknowledged):
    """Returns how many of the acknowledged events read back unchanged. Stops at the first retryable error."""
    readable_count = 0
    for stream_id, data in acknowledged.items():
        status, page = cluster.call_api("/v1/streams/" + stream_id, timeout_seconds=10)
        if page.get("retryable"):
            break
        readable_count += status == 200 and [record["data"] for record in page["records"]] == [data]
    return readable_count
