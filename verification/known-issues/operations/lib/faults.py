"""MinIO behind a proxy, and clusters whose peer links pass through a proxy."""

import http.server
import mmap
import struct
from regions import *


class S3Service:
    """MinIO with the bucket "backups", behind a proxy on port. MinIO uses port + 1.

    intercept(method, path) runs before a request is forwarded. It may sleep, or return (status, body) instead.
    """

    def __init__(self, directory, port):
        os.makedirs(directory + "/minio/backups")
        process = subprocess.Popen(
            ["minio", "server", "--quiet", "--address", "127.0.0.1:%d" % (port + 1), directory + "/minio"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            env={
                **os.environ,
                "MINIO_ROOT_USER": "test-key",
                "MINIO_ROOT_PASSWORD": "test-secret",
                "HOME": directory,
                "MINIO_UPDATE": "off",
                "MINIO_BROWSER": "off",
            },
        )
        atexit.register(process.kill)
        self.intercept = lambda method, path: None
        self.environment = {
            "PINLOG_S3_ENDPOINT": "http://127.0.0.1:%d" % port,
            "PINLOG_S3_ACCESS_KEY_ID": "test-key",
            "PINLOG_S3_SECRET_ACCESS_KEY": "test-secret",
        }
        service = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                result = service.intercept(self.command, self.path)
                if not result:
                    connection = http.client.HTTPConnection("127.0.0.1", port + 1, timeout=30)
                    connection.request(self.command, self.path, body or None, dict(self.headers))
                    response = connection.getresponse()
                    result = response.status, response.read()
                    connection.close()
                self.send_response(result[0])
                self.send_header("Content-Length", str(len(result[1])))
                self.end_headers()
                self.wfile.write(result[1])

            do_GET = do_PUT = do_DELETE = do_HEAD = handle_request

            def log_message(self, *arguments):
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 1024
        server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
        server.handle_error = lambda *arguments: None
        start_thread(server.serve_forever)
        wait_until(lambda: send_request(port + 1, "/minio/health/cluster")[0] == 200, 60, "a ready MinIO")


class ProxiedCluster(Cluster):
    """Node i listens on base_port + i, and advertises the proxy's base_port + 10 + i. Index 7 is any client."""

    def __init__(self, installation, directory, base_port, node_count=3, **options):
        super().__init__(installation, directory, base_port, node_count, advertise_offset=10, **options)
        subprocess.run(
            "gcc -shared -fPIC -O2 -o {0}/shim.so {1}/shim.c -ldl && gcc -O2 -o {0}/proxy {1}/proxy.c -lpthread".format(
                directory, LIBRARY_DIRECTORY
            ),
            shell=True,
            check=True,
        )
        with open(directory + "/rules", "wb+") as file:
            file.write(bytes(64))
            file.flush()
            self.rules = mmap.mmap(file.fileno(), 64)
        with open(directory + "/disk", "wb+") as file:
            file.write(bytes(16))
            file.flush()
            self.disk = mmap.mmap(file.fileno(), 16)
        self.proxy = subprocess.Popen(
            [directory + "/proxy", directory + "/rules", str(base_port), str(node_count)], stdin=subprocess.PIPE
        )
        atexit.register(self.proxy.kill)

    def start_node(self, index, installation=None):
        environment = self.environment
        self.environment = dict(
            environment,
            LD_PRELOAD=self.directory + "/shim.so",
            SOURCE_OCTET=str(10 + index),
            MOCK_DISK_FILE=self.directory + "/disk",
            MOCK_DISK_DIRECTORY=self.get_data_directory(index),
        )
        super().start_node(index, installation)
        self.environment = environment

    def get_address(self, index):
        return self.addresses.split(",")[index]

    def set_link(self, first, second, is_cut):
        """A cut link holds its bytes, as TCP does during packet loss."""
        self.rules[8 * first + second] = self.rules[8 * second + first] = int(is_cut)
