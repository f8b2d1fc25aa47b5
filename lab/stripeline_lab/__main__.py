"""Entry point of `python3 -m stripeline_lab`."""

import sys

from .main import main

sys.exit(main())
