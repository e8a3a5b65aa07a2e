#!/usr/bin/env python3
"""Usage: scenarios.py INSTALLATION FILE [NAME...]. Runs each text scenario of FILE as one application, and prints the marks.

Lines: `== NAME`; `jar LABEL VERSION key=value...`; `deploy LABEL FLAGS`; `mismatch VERSION`; `expect VERSION PATTERN`;
`upgrade` (earlier lines run on 0.3.0); `retry [SIDE]` (repeats the refused command with the flags that it printed); any pinlog command, with APP for the name.
A command that must fail starts with `!`, and one that may fail with `?`.
"""
import os, sys

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/../lib")
from scenario import *

run_case(lambda installation, directory: run_scenarios(installation, directory, open(sys.argv[2]).read(), sys.argv[3:]))
