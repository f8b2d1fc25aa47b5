"""The subcommands. Each module defines `define_commands`."""
