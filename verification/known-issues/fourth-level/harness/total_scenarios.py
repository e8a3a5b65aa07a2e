#!/usr/bin/env python3
"""Usage: total_scenarios.py INSTALLATION FILE [NAME...]. lib/totals.py describes the lines."""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from totals import *

run_case(
    lambda installation, directory: run_total_scenarios(installation, directory, open(sys.argv[2]).read(), sys.argv[3:])
)
