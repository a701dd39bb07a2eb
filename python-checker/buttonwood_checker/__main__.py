"""Entry point of `python3 -m buttonwood_checker`."""

import sys

from .cli import main

sys.exit(main())
