"""MinIO behind a proxy, and clusters whose peer links pass through a proxy."""

import http.server
import mmap
import struct
from regions import *
